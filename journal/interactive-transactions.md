# The rate of interactive transactions

## Problem

`scripts/compare_transactions.py` runs three interactive workloads with 32 closed-loop clients on 8 server cores. `orders` has 13
statements with joins and foreign keys, and reached 0.22 to 0.34 times PostgreSQL 18's rate at `READ COMMITTED`. pgbench's default
script had lost over half its rate with row-level transactions.

All figures are from a 32-core AMD EPYC virtual machine, with cached data and no delay between zones. Runs last 2 s unless stated.
Twelve runs of one binary gave 1,176 to 1,495 orders/s, so a smaller difference than that between single runs means nothing.

## Where the time went

| Mean latency of a statement of `orders`, ms | 1 client | 32 clients |
|---|---|---|
| PostgreSQL | 0.15-0.22 | 0.30-0.53 |
| celldb, with a round per statement | 0.28-0.32 | 1.45-1.97 |
| celldb, without these rounds | 0.12-0.14 | 0.79-1.29 |

A statement's own path is as short as PostgreSQL's, despite the gateway. The round doubles it. With 32 clients the rest is the
queue at the owner's thread. Tail percentiles were not recorded.

| Share of the owner's CPU time, `orders` | With a round per statement | Final |
|---|---|---|
| Executor | 25% | 32% |
| Commit | 11% | 13% |
| Bind, transaction and session around them | 12% | 16% |
| `send`, about half of it to wake the recipient | 25% | 1% |
| `recv`, `epoll_wait` and spinning | 8% | 13% |
| Dispatch, replies and replication | 19% | 25% |
| The thread slept, of the wall time | 15% | 11% |
| Commits/s under the profiler | 1,126 | 1,957 |

## Each change by itself

Commits/s in two runs each. A row includes the kept rows above it.

| Change | `orders`, `READ COMMITTED` | `orders`, default | `tpcb`, `READ COMMITTED` | `hot_account`, `READ COMMITTED` | Kept |
|---|---|---|---|---|---|
| None | 1,482, 1,251 | 1,454, 1,330 | 3,060, 2,565 | 3,705, 2,971 | |
| Wait only for the commits that changed what was read | 1,491, 1,343 | 1,791, 1,569 | 3,541, 2,731 | 3,831, 3,452 | Yes |
| A barrier beside each append, so that no round waits for a flush | 1,475, 1,474 | 1,661, 1,585 | 3,287, 3,147 | 4,277, 3,432 | No |
| No round for the tag of a write | 1,850, 1,744 | 1,779, 1,577 | 4,171, 4,292 | 4,705, 4,710 | Yes |
| No round for any statement of a block | 2,457, 2,318 | 1,791, 1,698 | 4,225, 4,201 | 5,271, 5,132 | No: stale reads |

The last three rows also requested no barrier for a reply that waited only for a commit, which was not kept. The timed rule for
tags also exempted a transaction's first statement, which the product does not.

| Later series, on the kept rows | Without | With | Kept |
|---|---|---|---|
| A sender thread on the owner: `orders` | 1,999, 2,028 | 2,144, 2,219 | No: see below |
| The same: `tpcb`; `orders` at the default level | 4,193; 1,721 | 4,793; 1,655 | |
| The same: one cold database of the sale, requests/s | 11,728, 11,890 | 14,647, 13,454 | |
| No batching for a backlog: `orders` with 64 clients | 2,160 | 1,751 | No |
| Readers and sender from 50% load instead of 80%: `orders` | 2,106, 2,219 | 2,027, 2,104 | No |
| Yield between requests after 150 µs, so that replies leave early: `orders` | 2,027, 2,104 | 1,488, 1,850 | No |
| Gateway turns of 6 transfers instead of 16: point reads, 32 clients | 36,156 | 33,515 | No |
| A sender thread on the gateway: point reads, 32 clients, no LTO | 19,075, 32,176, 21,351 | 27,714, 20,923, 31,858 | No: within the noise |
| The same with 64 clients | 34,203, 34,687, 22,166 | 39,015, 22,173, 42,313 | |

The sender thread's gain on the cold sale did not show in the final comparison of two commits: 11,304 to 12,998 requests/s against
10,654 to 13,380. That comparison also has roles, partitions, the change feed and more gateways, and the cause was not found.
In a profile of `orders`, the functions of those features have about 1% of the owner's time.

The thread also polled for 0.5 ms after each `send`, because waking it costs as much as sending. In a full cold cell that took
3.2 cores: compute nodes used 350 to 367 µs per request instead of 241 to 271. On separate machines, in runs that also differ in
other commits, the event loops' time fell from about 290 to 246 µs while the processes' rose from 328 to 358, and the busiest
tenant fell behind either way. The sale's cost outweighs a gain that one comparison did not confirm, so the thread was removed.
Commit 2ca8b1b1 has it.

With the thread, the changes gave 1.3 to 1.5 times the earlier rate on all three workloads at both levels.
[The manual](../docs/performance.md) has those runs.

### Dependencies

| Option | Result |
|---|---|
| Wait for the commits of the pages that were read | Gained 14-42% in one run. The last leaf of a growing table is always recent. |
| Snapshots at the durable version, as PostgreSQL has | Not built. Each pending commit would need its old pages, and a lock on a changed row a restart. |
| Test the read set against the history | Not built. `READ COMMITTED` keeps neither. |
| Hashes of the key prefixes of pending commits, with their columns | Chosen. It takes about 1.3% of the owner's time. |

Only row reads and the catalog are tracked. Every other way to reach the database depends on its whole snapshot by default, so code
that does not know of the mechanism stays correct. A random test runs statements on a database with pending commits and on one without,
and requires equal results whenever no dependency is reported.

The experiment by pages was given up over a failed seed, and this one failed the same test at another. The cause was
[a defect of the gateway](bug-short-link-faults-cut-off-gateway.md), which any change of the schedule could expose.

### Tags

The default level has always confirmed only a transaction's first statement. `READ COMMITTED` promises each query the newest commits,
so queries keep their round, at the price of a quarter of the rate of `orders`. The tag of a write reports nothing final, and a replaced
owner cannot commit it. A tag with no row, an error and a notice of a trigger could each show a stale state, so they keep the round too.

### Shared increments

An earlier series, in runs of 3 s on a noisier host, took `tpcb` from 1,515-1,613 to 2,044-2,117 commits/s by
[keeping its locks shared](row-transactions.md) through the final insert.

## What stands in the way

- **`orders` needs about 280 µs of session, executor and commit per transaction on one thread.** That allows 3,600 commits/s without any
  I/O, and PostgreSQL makes 4,160 on eight cores. celldb makes 1,970, within twice its limit. No function of ours has over 3% of the profile.
  Only writing sessions on several threads can pass it. The commit, at 13%, would then allow about 17,000.
- **The cold sale** has about 77 µs of the owner's thread per request, where 36,000 requests/s leave 28 µs. [The remedy is the same](reader-threads.md).
- **A point read** passes a gateway, the owner and four log nodes, and takes 0.20 ms alone against PostgreSQL's 0.13 ms. With 16 clients
  celldb serves 25,000/s and PostgreSQL 119,000. With 64, the owner and the one gateway are each busy for only 55-80% of the time. The probable
  cause is that the clients move through them as one batch. Smaller batches lost more in system calls than they gained in overlap.

## Wrong guesses

- **That read sets and validation limit `orders`.** No function of the transaction crate had 2% of the owner's time.
- **That the wait for durability was most of a statement's latency.** At `READ COMMITTED`, removing it alone gained `orders` nothing, because the round remained.
- **That the backlog rule's rounds of 1 ms slow 64 closed-loop clients.** They were no faster without it.
