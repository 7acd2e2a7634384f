# The failover stall after a bulk load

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
