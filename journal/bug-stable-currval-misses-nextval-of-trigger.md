# A `STABLE` function missed the `nextval` of a trigger or default

**Found by** the independent tester of SQL (a model), in a comparison with PostgreSQL 15.

**Symptom.** In `INSERT ... SELECT id, f(1)`, the `STABLE` function `f` read `currval`, and the target's `BEFORE` trigger called `nextval`. Every row got the initial value. In PostgreSQL each row sees the previous trigger's.

**Cause.** The source is buffered. The check of call order recorded the reads of a `STABLE` function only if its body named `current_setting`. SQLite also computes a call without columns only once.

**Fix.** If the target has a `BEFORE` row trigger or a default that may change a sequence, outputs that read `currval` or `lastval` run for each row and are recorded. The statement gets 0A000 when an insert changes a value that a later row has read.

**Open.** These still store the initial value where PostgreSQL may not:

- Sources with `ORDER BY`, `DISTINCT`, aggregates or windows, also in a view or subquery. PostgreSQL may make their calls before the first insert, so recording them all would refuse statements that are right. `current_setting` with a constant argument has the same gap if an index supplies the order.
- Reads in a subquery or only in `WHERE`, and reads more than two functions deep.
- Calls with a column argument, beside a set-returning output or with `FOR UPDATE`.
- `lastval` after the `nextval` of an earlier column's default in the same row.

**Tests.** `refuses_stable_sequence_reads_that_alternate_with_nextval` and `accepts_stable_sequence_reads_that_miss_no_change` in `crates/sql/tests/compiler/call_order.rs`. `limited_sort_reads_the_sequence_value_of_each_trigger` is expected to fail.
