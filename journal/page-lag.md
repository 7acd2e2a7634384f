# The failover stall after a bulk load

The first guess was right, but its fix was incomplete and its measurement could not show the problem. [The cause](#the-cause-found-later) is below.

## Problem

`celldb demo --databases 100 --rate 2000 --history 50000 --cache-mib 32` stalled for 1.94 s on a shared machine, against 0.60 s
with a hundredth of the data. Its p99 was already 1 s before the fault.

## The guess

Reading the code showed three ways in which a load could delay a takeover. A fetch waited behind up to 12 MB of other groups' records.
One group got at most 1 MB per tick, or 100 MB/s. And nothing limited how far the pages could fall behind the log, although a new
owner's first fetch waits for them. So fetches got priority, a single group may use a tick's whole budget, and a load now waits while two
full replicas lag.

## The measurement

A temporary build could switch all three off, and recorded each flush, page command and fetch of 40 ms or more, and each lag of 100 ms.
One run each on a reserved machine, with `--duration 12`:

| The three changes | Load | Stall | Slow fetches, page commands or lags | Slow flushes during the load |
|---|---|---|---|---|
| Off | 92 s | 0.56 s | None | 5,308, up to 437 ms |
| On | 80 s | 0.62 s | None | 4,600, up to 193 ms |

**The guess was not confirmed.** The stall was gone with the changes off as well, and the pages never lagged. Only the log's flushes were slow.
Both runs already wrote a checkpoint's pages back in small batches, which the slow run had not. That or the shared machine is the
likely cause, and the two were not separated.

The changes stay, because they bound waits that had no bound, and the load was no slower. They have no measured gain. One database
that is loaded faster than 100 MB/s, or page files that do not fit the kernel's cache, should show one; neither was run.

## The cause, found later

A zone loss right after loading 18 million payments stalled payments for 38 s, and for 67 s on another machine. The load had left over 40 GB of log.

Three candidates came from reading the code: second page copies, which a log of that size starts; the write limit of a nearly full log; and lagging pages. A tenth of the load, and one database of 1.2 million payments, showed no lag at all, and their logs were truncated in time. The first two candidates were not tested. The third needs pages that are slower than the load, so `tests/known_issues/storage/load_delays_takeover.py` limits each node's page writes to 2 MiB/s, loads eight databases, and kills the owner's zone.

| Load, s | Before: loaded MB, stall in s | After |
|---|---|---|
| 10 | 121, 0.35 | 71, 0.11 |
| 30 | 348, **38**; 406, **69** | 143, 0.10; 149, 0.11 |
| 60 | 736, **114** | 227, 0.08 |

The first column is the release build of `e20f9aff`, the second a test build. The machine had a load average of several hundred. The full-size load was not repeated.

The limit above had three holes. A commit waited for at most 0.5 s, so each loading database still added 2 MB/s or more, however far the pages were behind. Small commits never waited. And the serving replica hid the lag: fetches pull its records forward in memory, so only the replicas of the other zones fell behind. Up to 64 MiB a takeover absorbs that in memory too, which is why short loads never showed it.

## The bound

| Option | Result |
|---|---|
| Remove the 0.5 s limit | A replica that copies its pages, or returns after hours, would stop all loads until it has finished |
| Limit the lag in bytes at the owner | A new owner does not know the sizes of earlier records, and a returning replica is far past any limit |
| Exempt a replica that made no progress for some seconds | A long merge looks the same, and the load would run at full speed during it |
| **A debt at the replica, which applied bytes repay by half** | Chosen. It limits the growth of the lag, so it needs no history, and a replica that starts behind converges |

The debt is summed over a node's groups, because they share the memory that a takeover uses. Loads wait for the slowest page replica, not the second slowest: after a zone and one more node it may be the only one, and it also holds back truncation. The cost is that one slow page disk slows loads until it is replaced.

`takeover_applies_a_bounded_number_of_records_after_any_load` in the simulator's scenarios checks the bound.
