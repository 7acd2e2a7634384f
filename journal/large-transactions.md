# Large transactions and large databases

## Problem

A transaction kept every changed page in memory and committed them as one record. `CREATE INDEX` therefore failed above 1 GiB, a commit of that size took 2.7 GB on the compute node and 2 GiB on each full replica, and the other databases of its group waited until it was replicated. `INSERT ... SELECT` also buffered its whole source.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Spill the overlay to a file, and stream it into one commit | The parts of a commit are consecutive in the group's log, so the neighbours wait for all of it. A takeover waits until a replica has applied it, which breaks I6. The log cannot be truncated meanwhile. |
| Write shadow copies past the end, commit a redirection table, and copy them back | It covers updates too. But every fetch would need the table, a new owner would have to load it or finish the copy, and each page is logged twice. |
| Overwrite in place, with an undo journal | A takeover would have to undo work in proportion to the transaction. |
| **Stage the pages that the newest version does not use** | Chosen. |

A page that is free, or past the end of SQLite's file, is invisible whatever it holds. So it can go to the log in an ordinary small commit. No format changes, and replicas, takeovers and moves need no new code. The transaction must hold the database lock, since another writer would allocate the same pages. DDL and loads held it already.

It does not help an `UPDATE` or `DELETE`, whose limit remains.

## What needed care

- **Free pages.** Without them, an index built after a large `DROP` would have met the old limit. "SQLite wrote it without reading it" looked like a test for a free page, but it does not read the last overflow page of a row that it deletes either. The free list of the snapshot is read instead, only as far as the transaction can have used it.
- **Savepoints.** A page that was staged before a savepoint has its only copy in the store, so it is not staged again until that savepoint is released.
- **The first transaction.** SQLite refuses a file that starts with zeros, so the first batch includes an empty database. A restore to such a moment found no table of receipts, and now accepts that.
- **A load that was overtaken** before it got the lock would have run to the limit, only to be replayed. It now stops at 64 MiB and starts again.

## Result

A table of 1.6 million rows with keys of 896 bytes, behind a cache of 64 MiB. Peak memory in MiB, cumulative, one run:

| | Compute node | Log node |
|---|---|---|
| One `INSERT ... SELECT` of 1.4 GB | 174 | 99 |
| `CREATE INDEX` on those keys | 276 | 100 |

At 2 GB of `scripts/compare_large_database.py`, the peaks were 415 and 258 MiB before the change. At 10 GB they are 245 and 125 MiB after it.

**The cost:** a runaway `INSERT` used to fail at 1 GiB and leave nothing. It now runs until the database's size limit or a full disk, and its pages stay allocated until the database reuses them. One test wrote 12 GiB that way. Shrinking the database at a rollback was not built: page files keep the extents of a database that shrinks, and a base backup and a move assume that none does.

## The 10 GB comparison

It had been stopped after 420 s, and something superlinear was suspected. Nothing large was: PostgreSQL, which runs first, takes 275 s for its load and index, and celldb 190 s. The script now prints each figure as it is measured.

A page was also suspected of taking 5,120 bytes in the page files. It takes 4,096. The 4,112 bytes are a page with its reference counts in the compute node's memory, where the allocator's rounding remains.

## Bulk DELETE

The earlier figure of 15 to 23 times PostgreSQL's CPU left out its `VACUUM`, which does the work on the indexes. The workload `bulk DELETE` includes it. It deletes 100,000 rows with three secondary indexes, two of them in random order.

Each row moves two index leaves through SQLite's cache of 64 pages, and copying them is 30% of the profile. CPU seconds of the owner's thread, two runs each on a loaded machine:

| | |
|---|---|
| Before | 0.75, 0.96 |
| Reuse the buffer of a rewritten page, and keep only the read columns of found rows (not timed separately) | 0.58, 0.65 |
| Also a SQLite cache of 64 MiB (not kept) | 1.10, 0.87 |

The larger cache was the obvious fix, and gained nothing; it is also the sort buffer, which cannot yield. On a reserved machine the workload takes 3.1 times PostgreSQL's time and 2.4 times its CPU. PostgreSQL cleans each index in one sequential pass, for which SQLite has no statement.

An uncached `DELETE` of 8,000 leaves that came from the free list made 6,320 fetches. When SQLite merges an interior page it reads the next one early, so read-ahead no longer knew the leaves' parent. It now remembers 16 interior pages, and makes 625.

## Uncached reads

A read waited for its page and only then asked for its read barrier. Both now leave together. On a reserved machine, 3,000 reads took 2.59-2.64 s before and 1.88-1.99 s after, against PostgreSQL's 0.65-0.79 s. The builds differed in other commits too, and `pgbench -i`, which this change cannot affect, also ran a quarter faster in the later runs. So these runs do not establish the gain.

## pgbench -i

It stays at 2.2 times PostgreSQL's time. Staging overlaps the load with its replication, but the owner's CPU is the limit, and its profile is flat: SQLite's insert is 25% with the staging, the set-up of one execution per row 29%, decoding 9%, and sending to six replicas 7%. A batch interface could save part of the 29%, and was not built.
