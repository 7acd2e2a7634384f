# A sorted source with a limit missed a trigger's setting

**Found by** a model, in a comparison with PostgreSQL 15.

**Symptom.** `INSERT ... SELECT ... ORDER BY` called a `STABLE` PL/pgSQL function that reads a setting, and the target's `BEFORE` trigger changed that setting. With `LIMIT`, a volatile output or the order of `WITH ORDINALITY`, every row got the initial value. In PostgreSQL each row sees the previous trigger's.

**Cause.** PostgreSQL computes a costly output after the sort in the first two cases, and needs no sort in the third. Here all calls preceded the first row, so the check of call order recorded none.

**Fix.** If the target has a `BEFORE` trigger, the binder moves these calls after the sort. The check then gives 0A000 when a trigger changes a setting that a later row has read.

**Cost.** Of 80 statements of the independent tester of late fixes (a model), 19 wrong ones and 3 right ones now get 0A000.

**Not covered.** SQL functions that PostgreSQL does not inline, sorts with `DISTINCT ON`, and `WITH ORDINALITY` behind a join or subquery.

**Tests.** `refuses_setting_reads_that_follow_the_sort` and `accepts_sorted_setting_reads_that_miss_no_change` in `crates/sql/tests/compiler/call_order.rs`.
