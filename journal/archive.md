# Backup and restore

## Problem

Backups must not add a dependency to the serving path, and an outage must never produce a restore with a silent gap. Nothing here was compared by measurement; the options were weighed by what they put on the serving path.

## Who archives

| Option | Why not |
|---|---|
| The owner, as it commits | It spends compute CPU, and a takeover loses its buffer, so it needs a way to read the log back anyway |
| A log node | Six replicas must agree on who uploads |
| A client of the log nodes, inside control | Chosen. It uses the backfill and fetch messages that exist already. The price is that backups pause while control is down |

Truncation follows a checkpoint at once, so a polling client would miss records all the time. Holding truncation until the archiver confirms would let an archive outage fill the disks. Log nodes instead delay only their local removal, for a bounded time and size, and the archiver records a gap when that is not enough.

## Time

Commits carry no timestamp, and adding one would cost bytes in every record. The archiver instead notes when it saw each commit LSN. That gives a safe bound, at the resolution of one round. A restore refuses a time at which the archiver was not running, even if it later caught up without a gap, because it cannot tell which commits came first.

## Mistakes

- **A stale first read.** The first restores often failed with "format version 0". The engine assumes that a database that it has not opened has not changed in the current epoch, so it fetched the new pages from a replica that had not applied the last import. Fetches now wait for the group's last imported LSN. The test's polling loop had tolerated the error; it no longer does.
- **A deleted database looks empty.** A base taken during a deletion would have restored as an empty database. An empty fetch now needs a quorum read of the map.
- **Receipts.** A restored database has commit receipts with LSNs of another log. A high eviction watermark would have turned every commit resolution into `08007`, so a restore empties that table.
- **A rebuilt cell** reuses LSNs and database identifiers. A random `history_id` in the cell map gives it a directory of its own.

## Checks against real servers

With SeaweedFS 4.18 as the S3 server and `celldb bench` at 1,000 requests per second on 20 databases, a restore during the load had two ledger rows per payment and the right total balance. Three restores after the load had the same rows as their sources. With a directory archive, 100 databases and the default settings, 50 s of that load produced 703 segments and no gap.
