# Ten small checks of privileges and definitions were missing or wrong

**Found by** an independent tester (a model).

**Symptom.** These succeeded: a `NOT VALID` key on a partition without `REFERENCES`; `ALTER TABLE` of a parent with another owner's partition; a rename, a key or a serial column without `CREATE` on the schema; an empty `COPY` into a column without `INSERT`; a whole row in a generated column, or in a partition key beside one; `DROP CONSTRAINT` with a pending check; an assignment to a constant inside a handler's block; `FOR UPDATE` of a materialized view. `SET pins[1] = 5` needed `SELECT`.

**Cause.** Each check was absent. The assignment counted its implicit read of the array.

**Fix.** Each has PostgreSQL's outcome. The constant is refused when a function is created or a block starts, so stored functions still load.

**Test.** `tests/conformance/definition/opened_tables.sql`.
