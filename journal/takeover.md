# Where a failover's time goes, and a naive takeover

## Problem

The stall of a full cell was about 0.7 s with a failure timeout of 0.6 s, and sometimes much more. Nothing showed what the rest was, or which of the mechanisms against a takeover storm earn their code.

## Method

"Try copy deltas, warm successors and a naive takeover" (`3413642`) adds timestamps and a switch for each mechanism, and `scripts/run_experiments.py`. The next commit, "Remove the experimental variants" (`0a87844`), takes them out. All runs are on a 32-core virtual machine, with zone a frozen and every answer verified.

The script follows the payments that were scheduled within 100 ms of the fault, on a database that lost its owner, through a surviving gateway. A full cell has 200 to 400 of them.

| Phase | Ends when |
|---|---|
| Detection | The successor sends `Prepare`. |
| Fencing | Its marker has committed. |
| Rerouting | The database's first request arrives there. |
| Opening | The header and the first pages have arrived. |
| Cold pages | The rest of the payment's time during which its database has a fetch in flight |
| Backlog | All other time until the client has the answer |

## Breakdown

`scripts/run_experiments.py full`: 4,000 databases, 40,000 requests/s, 15 s, seeds 1 to 3.

| ms | Median payment | Slowest payment |
|---|---|---|
| Detection | 529, 552, 592 | 529, 587, 592 |
| Fencing | 5, 4, 3 | 5, 4, 4 |
| Rerouting | 3, 2, 2 | 4, 1, 2 |
| Opening | 143, 14, 24 | 143, 11, 24 |
| Cold pages | 59, 35, 31 | 160, 51, 137 |
| Backlog | 37, 12, 15 | 21, 39, 26 |
| Longest payment of the run | | 1,020, 910, 740 |

The first run was already behind before its fault, with a p99 of 164 ms.

The guess was that the longest payment is one of these. In the first two runs it is not. It was scheduled 3.4 to 3.5 s after the fault, just after the clients of the dark gateways time out, reconnect and send three seconds of requests. That **second wave** raised the look-ups' p99 to 470-890 ms, and kept it above 100 ms for 2 s or more. The takeover itself is over within 1 to 2 s of the fault.

On this commit the parts to reduce are therefore, in order: the second wave, [detection](failure-timeout.md), and [cold pages](warm-successors.md).

## Each mechanism

`scripts/run_experiments.py short+VARIANT`: the same cell for 6 s, with seeds 1 and 2. These runs are too few to show a difference under about 50 ms in the stall, which varies that much with the phase of the heartbeats. The other columns are those of the median payment.

| Without | Variant | Stall, s | Fencing, ms | Opening, ms | Pages and backlog, ms | Pages fetched in 2 s |
|---|---|---|---|---|---|---|
| Nothing | | 0.72, 0.68 | 4, 5 | 26, 24 | 21, 35 | 16,000 |
| Shared `fdatasync` calls for promises and markers | `SerialPrepare` | 0.70, 1.02 | 8, 6 | 6, 14 | 17, 90 | 16,000 |
| Lazy opening | `EagerOpen` | 0.72, 0.69 | 4, 4 | 24, 21 | 19, 51 | 24,000 |
| Continuous page application | `DeferredApply` | 0.79, 0.72 | 4, 4 | 62, 64 | 19, 37 | 16,000 |
| 17 pages in the first fetch (one run) | `SinglePageFetch` | 0.76 | 3 | 5 | 64 | 10,000 |
| Separate and pre-opened connections (one run) | `SharedConnection+LateConnect` | 0.70 | 6 | 21 | 17 | 16,000 |
| Few groups | `group-count=1024` | 0.69, 0.75 | 9, 10 | 13, 29 | 18, 46 | 16,000 |
| **All of these: the naive takeover** | | **1.89, 2.11** | 758, 849 | 44, 8 | 254, 96 | 10,000 |

The payment of 1.02 s was scheduled 0.3 s before its fault. The naive takeover has 1,024 groups of four databases, so 342 takeovers, where a log per database would have 1,340. Its slowest fencing took 1.2 s.

- **Groups and shared `fdatasync` calls replace each other.** Either alone keeps fencing at 10 ms or less. Without both, a log node has about 450 promises and markers and takes one per group commit, and those are 2 ms apart under load.
- **Continuous application** saves 40 ms after only 4 s of unapplied log. That is the one cost here that grows with the log. It takes about 8 µs of CPU per request.
- **The larger first fetch** moves time from later fetches to the opening, and saves about 20 ms in its one run.
- **Lazy opening** saves a third of the fetched pages and no measurable time. These databases are small, and most get a request within 2 s anyway.
- **The connections** showed no gain. On loopback a handshake is short and a queue of pages drains at once, so this machine cannot show one.

The guess was that a naive takeover would take many seconds. With a disk that syncs in under a millisecond it takes two. All mechanisms stay, since each bounds a cost that a slower disk or network would raise.

## Log length

`scripts/run_experiments.py log+NoCheckpoint+history=N`: 300 databases at 3,000 requests/s, with checkpoints off so that nothing is truncated. The bulk load makes the log, so the data grows too.

| `--history` | Log | Stall, s | Fencing, ms | Opening, ms | Cold pages, ms |
|---|---|---|---|---|---|
| 30 | 6 MB | 0.58, 0.59 | 3, 4 | 2, 2 | 7, 9 |
| 5,000 | 1,610 MB | 0.59, 0.64 | 15, 3 | 2, 4 | 36, 26 |

A log that is about 270 times as long adds 2% and 8% to the stall. The deeper B-trees would explain the cold pages.
