# A `STABLE` function missed the `nextval` of a trigger or default

**Found by** the independent tester of SQL (a model), in a comparison with PostgreSQL 15.

**Symptom.** In `INSERT ... SELECT id, f(1)`, the `STABLE` function `f` read `currval`, and the target's `BEFORE` trigger called `nextval`. Every row got the initial value. In PostgreSQL each row sees the previous trigger's.

**Cause.** The source is buffered. The check of call order recorded the reads of a `STABLE` function only if its body named `current_setting`. SQLite also computes a call without columns only once.

**Fix.** If the target has a `BEFORE` row trigger or a default that may change a sequence, outputs that read `currval` or `lastval` run for each row and are recorded. The statement gets 0A000 when an insert changes a value that a later row has read.

Above a sort, a grouping, a window, a lock or a set-returning output, the binder lists the outputs that PostgreSQL may compute as each row is fetched. Their reads of sequences and settings count as made for the last row. Outputs below a sort that no index can replace stay accepted.

**Open.** These still store the initial value where PostgreSQL may not:

- Reads in a group key, in the argument of an aggregate, in a branch of `CASE` in such a source, or in only some operands of `UNION ALL`.
- Reads in a subquery of an expression or only in `WHERE`, and reads more than two functions deep.
- `lastval` after the `nextval` of an earlier column's default in the same row.

**Tests.** `limited_sort_reads_the_sequence_value_of_each_trigger`, `refuses_stable_reads_above_sorts_groups_windows_and_locks`, `refuses_stable_sequence_reads_that_alternate_with_nextval` and `accepts_stable_sequence_reads_that_miss_no_change` in `crates/sql/tests/compiler/call_order.rs`.
