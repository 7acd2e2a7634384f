# Savepoints, locks, notifications, plans and definitions were charged to no database

**Found by** two independent testers (models), for the first five rows, and by [the memory audit](memory-audit.md).

**Symptom.** One database with a limit of 256 MiB took a compute node of 2 GiB to 1.8-2.1 GiB. 856 queries of a table with 1,095 partitions left 1.5 GiB behind after their session.

| Memory | Cause | Fix |
|---|---|---|
| Writes that a savepoint keeps after a flush | Only the current write set was counted | Flushed writes count until their last owner drops them |
| Rows whose inserts were rolled back | The read set kept each whole row, and counted none | It keeps only the unique columns of a large row, and counts them |
| Notifications | Only a limit per transaction | A charge per 64 KiB, in a list that a rollback shortens |
| Advisory locks | Only a limit per session, and no map ever shrank | 512 bytes each. Sparse maps shrink, and the undo log keeps a flag instead of each released lock |
| Plans over partitions | The estimate counted the bound tree only | Schemas and physical plans are measured. They count for the cache that has them, and otherwise for their database |
| Indexes of a transaction's own rows | A constant per row: 12.6 MB counted as 2.6 with twelve indexes | Each entry counts with its key |
| Empty savepoints | 875 bytes each, 10,000 per session | 1 KiB each from the 65th on |
| Values and small sorts of open cursors | Free up to 1 MiB and 64 KiB, for each of 256 cursors per session | Charged from 32 KiB and 8 KiB on |
| Reads of many partitions | The record of each table was free | 1 KiB each from the 33rd on |
| Syntax trees of functions, views and triggers | The limit of 16 MiB counts their text, of which a tree has up to 100 times | Measured when decoded. A new definition can be refused; a stored one always loads |

**What failed.** Counting all flushed writes refused a plain load in a database with a limit of 12 MiB, because each statement keeps its first flush. Two flushes are now exempt, which only one transaction of a database can have.

**Cost.** A transaction that loads more than `max_database_memory_mib` under savepoints that it never releases now gets 53200. The plan cache holds about 70 plans over 1,000 partitions instead of thousands, and none above 64 MiB (32 MiB in functions). Each allocation adds to one thread-local counter. A payment makes no further allocation.

**Test.** `crates/session/tests/memory_audit`.

## Regression: each session kept its own copy of an evicted plan

**Found by** an independent tester (a model), before the release.

**Symptom.** With 80 prepared statements on a table with 1,095 partitions, each connection of a pool added 230 MiB, and the 20th got 53200. A function with 32 updates of that table added 122 MiB per session.

**Cause.** At their measured size these plans no longer fit the cache. An evicted plan stayed in memory for the session that used it, but no other session could find it.

**Fix.** The cache keeps a weak reference to each evicted plan that is in use and charged (64 KiB or more), and a look-up upgrades it. The plan stays charged to its database, once. It does not return to the cache, where it would evict another one.

**Still open.** Unprepared statements whose plans together exceed the cache are planned at every use: 6 ms of CPU each with 40 statements on 1,095 partitions and 23 ms with 80, instead of 0.6 ms. `known_issue_unprepared_statements_over_many_partitions_are_planned_at_each_use` shows it. The two generations keep only half of the capacity for a cyclic workload. Rotating them only when both are full would double the number of such plans, but was not built: near the capacity it would evict the small plans of all tenants at once. The fix is to compile a partition's scan at its first use.

**Test.** `evicted_plans_are_charged_and_shared_until_they_are_dropped` in `memory_audit`.
