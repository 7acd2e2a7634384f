# The change feed

## Problem

No change could leave a database, so a payments team could not feed its warehouse, and a live import had no way back. Consumers speak PostgreSQL's logical replication protocol. celldb's log has byte ranges of pages, is shared by the databases of a placement group, is truncated as soon as the page files have it, and gets new LSNs in a move.

## Where the changes are stored

| Option | Why not |
|---|---|
| Decode the page log, as PostgreSQL decodes its WAL | A delta has neither the table nor the old row. The net change of a page also loses the order of statements. A stalled slot would hold the log of a whole group |
| Add logical records to the group's log | The same retention problem, and takeovers, moves, repair and the archive would each need a second kind of data |
| **A tree in the tenant's database, written by the commit** | Chosen. It is the method of [commit receipts](exactly-once-sessions.md). Durability, failover, moves and size limits need no new code. It costs a second write of each row, and a later delete |

Only the chosen option was built, so the other two have no figures.

A `pgbench` transaction with three updates and an insert stores 666 bytes. Most of that is the descriptions of its four tables, which each chunk repeats. That makes every chunk readable alone after any DDL, and needs no historic catalog and no collection of unused descriptions. Storing them once is the obvious saving.

Values are stored in PostgreSQL's binary format. The format of spill files is faster, but may change between releases. Composite values have no binary encoder, so they are stored as text.

## Capture

The write set keeps only what a commit needs, per table, and splits a change of the primary key into a delete and an insert. Consumers expect statement order and a single update. A transaction therefore keeps a separate list of its changes to published tables, which shares the rows of the write set and follows savepoints.

A large transaction moves its writes to a draft, which must not touch a page that other commits change. Its changes go to a tree of its own, and its commit adds one entry with that root. So a bulk load needs no more memory with a slot than without.

Two races decided the locks:

- A writer that began before a publication has not captured its earlier rows, and the subscriber's copy may not have them either. DDL on publications therefore excludes all writers, as the replacement of a function does.
- A small transaction captures whether or not a slot exists, and decides at its commit. A draft discards its changes if there is no slot, so a new slot takes the maintenance lock. Creating a slot thus never waits for a payment.

The first comparison with PostgreSQL found one difference: the rows of `CREATE TABLE AS` had an empty table name, because that statement hides its table while it runs.

An independent tester (a model) found four more. The refresh of a materialized view also alters its table in a private catalog, so its rows were published. A deferrable primary key served as replica identity, although two rows can share it within a transaction. A column of the identity could become nullable. Changes were matched only by the publication's name, so renaming it and back left a silent gap; they now carry its id too.

## Positions

An independent tester (a model) had shown on an earlier design that a consumer which is ahead of a restored or rolled-back database misses changes silently, once new commits have passed its position. The protocol has no timeline for logical streams, so the LSN itself must tell the histories apart.

| Option | Result |
|---|---|
| Count bytes, and refuse a position past the end | Fails as soon as the new history is longer |
| Pad each transaction by a random amount, and accept only exact boundaries | A wrong position is accepted about once in the mean size of a transaction |
| **Jump to 256 times the clock's microseconds at the first change of an epoch** | Chosen. The positions of a lost history fall into a gap, unless the clock steps back by the time between the two histories or a database sustains 256 MB/s. A difference of LSNs overstates the lag after a failover |

A restore drops all slots, and a slot refuses a position from before its creation. Marking restored slots as lost was built first. It was as safe, but every tenant from a template would have started with slots to drop.

## Streaming

A session has one request in flight, and only its gateway can start one. A request that lasts for the whole stream would receive no status messages, and would postpone every handoff. So the gateway polls: at once after a full reply, 10 ms after any data, and otherwise every 100 ms. A poll at the end of the feed reads no page and needs no quorum round. The position is a part of the session's progress, which the gateway applies together with each reply. The next owner continues from there, so a consumer notices no takeover.

Delay from a commit's acknowledgement to its row on a PostgreSQL 15 subscriber, on a development build and a 32-core machine with a load average near 200:

| Traffic | Samples | Median | Maximum |
|---|---|---|---|
| None | 40 | 56 ms | 105 ms |
| `pgbench`, about 170 transactions/s | 80 | 9 ms | 99 ms |

One transaction of 500,000 rows of 200 bytes was applied 6.5 s after its commit.

Throughput could not be resolved on that machine. Three alternating runs gave 195, 156 and 181 transactions/s without a publication, 163, 106 and 131 with a publication alone, and 146, 146 and 197 with a slot.

## Functions that consume changes

PostgreSQL advances a slot while `pg_logical_slot_get_binary_changes` runs. Here a statement may run again, and a gateway repeats a request after a takeover, so the first result could be lost. The advance is therefore a part of the caller's commit, together with its receipt.

## Snapshots and privileges

The same tester had found that an exported snapshot outlived a `REVOKE`, since privileges are rows of the snapshot, and that an initial copy omitted the rows that a policy hides. An import now fails after any change of a permanent object, and replication connections turn `row_security` off, which makes such a copy an error.

For `pg_current_snapshot`, the lowest id among the open transactions is not enough: one that commits between the reader's snapshot and the call is neither open nor visible. The owner also keeps the ids that have committed since its oldest snapshot.
