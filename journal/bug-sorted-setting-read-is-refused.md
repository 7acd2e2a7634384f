# A sorted source that reads a trigger's setting was refused

**Found by** the independent tester of SQL (a model).

**Symptom.** `INSERT ... SELECT ... ORDER BY` got 0A000 if its select list called a `STABLE` function that reads a setting, and the target's `BEFORE` trigger changed that setting. 4ea0cca gave every row the initial value.

**Cause.** The [check of call order](bug-trigger-reads-setting-of-later-row.md) assumes that PostgreSQL returns a row when SQLite does. SQLite streams a `DISTINCT`, and `ORDER BY ... FOR UPDATE` computes an output without columns after the sort. PostgreSQL may compute all rows first.

**Fix.** The check ignores the source's reads of settings if every plan sorts or hashes all rows. The source must read one table without volatile calls. It is either a `DISTINCT` with a key that no index can order, or `ORDER BY ... FOR UPDATE` with such a first key and no limit. A plain `ORDER BY` of an unindexed column was never refused.

**Still refused.** If an index orders the first key, PostgreSQL 15's answer depends on its plan. These are the numbers of distinct values that 200 rows read there, over all combinations of `enable_sort`, `enable_hashagg`, `enable_seqscan`, `enable_indexscan` and `enable_bitmapscan`:

| Source | Values |
|---|---|
| The accepted forms | 1 |
| `ORDER BY id`, the primary key | 1 or 200 |
| `ORDER BY id, priority`, which allows an incremental sort | 1 or 7 |
| `DISTINCT id, f(id)`, where inlining `f` removes its argument | 1 or 200 |

Joins, and the bodies of SQL functions, are not analyzed. A `DISTINCT` that needs them for the proof stays refused.

[Reads that follow the sort](bug-limited-sort-misses-setting-of-trigger.md) are refused too.

**Tests.** `accepts_setting_reads_that_precede_the_first_trigger_in_every_plan` and `refuses_setting_reads_that_an_ordered_scan_alternates_with_triggers` in `crates/sql/tests/compiler/call_order.rs`.
