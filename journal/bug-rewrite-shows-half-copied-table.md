# A function in a rewrite saw a half-copied table

**Found by** an independent tester (a model).

**Symptom.** `ALTER COLUMN ... USING f(...)` and `ADD COLUMN ... DEFAULT f()` stored nulls where `f` looked up rows of the same table. A materialized view's function saw its view empty during `REFRESH`.

**Cause.** The rewrite replaced the tree first, and computed each value as it inserted the row. Partitions were changed one at a time.

**Fix.** Values that call a user's function are computed for all partitions before any tree changes, and wait in a spool. While a tree is incomplete, a function that uses the table gets 0A000. See [opened-tables.md](opened-tables.md).

**Cost.** Such a rewrite scans the table twice, and may write the new values to a temporary file.

**Test.** `function_in_rewrite_sees_old_rows_of_all_partitions`, `refresh_cannot_read_its_own_view` and `tests/conformance/definition/opened_tables.sql`.
