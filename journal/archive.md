# Backup and restore

## Problem

Backups must not add a dependency to the serving path, and an outage must never produce a restore with a silent gap. Nothing here was compared by measurement; the options were weighed by what they put on the serving path.

## Who archives

| Option | Why not |
|---|---|
| The owner, as it commits | It spends compute CPU, and a takeover loses its buffer, so it needs a way to read the log back anyway |
| A client of the log nodes, inside control | The first choice. It uses the backfill and fetch messages that exist already. But backups paused while control was down, one process carried all cells, and a control that resumed overwrote its replacement's state |
| The same client, on a thread of each log node | Chosen. It was first rejected because six replicas must agree on who uploads. With [fenced heads](archive-format.md#one-writer) they need not agree, only be likely to |

Truncation follows a checkpoint at once, so a polling client would miss records all the time. Holding truncation until the archiver confirms would let an archive outage fill the disks. Log nodes instead delay only their local removal, for a bounded time and size, and the archiver records a gap when that is not enough.

The first version kept every record for two to four minutes, archived or not. Any longer outage left a gap, however little had been written. By the code, it also left gaps without an outage once four minutes of log exceeded the size bound, because a node then dropped everything at once. The archiver now confirms what it has stored, so the bound is spent only on an outage. The confirmation is kept in memory: a restarted node keeps everything until the next one.

## Time

Commits carry no timestamp, and adding one would cost bytes in every record. The archiver instead notes when it saw each commit LSN. That gives a safe bound, at the resolution of one round. At first, a restore therefore refused any time at which the archiver was not running. Control is likely to be down on the worst day, which is when such a restore is wanted.

| Who else notes the time | Verdict |
|---|---|
| The archiver, in memory while the store is down | Does not cover an outage of control |
| The log node's state machine, in ticks | Ticks are skipped under load and in a pause, so an old note would look newer and a restore would silently lack commits |
| A task beside it, with the monotonic clock | Chosen. Nodes sample at the same multiples of the interval, and report ages, so no clocks are compared. A time counts if three replicas with a live owner sampled it, which is the rule of an ordinary round |

## Expiry

A lifecycle rule by age was the first advice. It deletes the only base of a database once bases have failed for longer than that age, and a directory has no such rule. The archiver now runs the restore's own choice of base for the start of the window, and deletes only what precedes it.

## Mistakes

- **A stale first read.** The first restores often failed with "format version 0". The engine assumes that a database that it has not opened has not changed in the current epoch, so it fetched the new pages from a replica that had not applied the last import. Fetches now wait for the group's last imported LSN. The test's polling loop had tolerated the error; it no longer does.
- **A deleted database looks empty.** A base taken during a deletion would have restored as an empty database. An empty fetch now needs a quorum read of the map.
- **Receipts.** A restored database has commit receipts with LSNs of another log. A high eviction watermark would have turned every commit resolution into `08007`, so a restore empties that table.
- **A rebuilt cell** reuses LSNs and database identifiers. A random `history_id` in the cell map gives it a directory of its own.

## Checks against real servers

With SeaweedFS 4.18 as the S3 server and `celldb bench` at 1,000 requests per second on 20 databases, a restore during the load had two ledger rows per payment and the right total balance. Three restores after the load had the same rows as their sources. With a directory archive, 100 databases and the default settings, 50 s of that load produced 703 segments and no gap.
