# An `INSERT` computed a view's column that its `CASE` skipped

**Found by** the independent tester of SQL answers (a model).

**Symptom.** `INSERT INTO report SELECT nextval('ids'), CASE WHEN quantity > 0 THEN to_char(unit_price, ...) END FROM prices` got 22012 from the view's `total / quantity`. 4ea0cca was right.

**Cause.** Each column that a [late output](bug-source-calls-precede-triggers.md) reads became an unconditional output of the source.

**Fix.** An output stays in the source if a conditional operand reads a column that a view or subquery computes. If it calls a volatile function, so do the other outputs, and the check of call order applies.

**Test.** `insert_does_not_compute_a_view_column_that_an_output_skips`.
