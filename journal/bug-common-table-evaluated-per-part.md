# Each part of a statement evaluated its `WITH` query again

**Found by** the independent tester of SQL (a model).

**Symptom.** `WITH batch AS (... LIMIT 3), removed AS (DELETE ...) INSERT INTO archive SELECT * FROM batch` deleted three rows and archived three others.

**Cause.** Only volatile, non-recursive queries were stored. Each step had its own copy, for which SQLite chose another covering index.
`SET (a, b) = (SELECT ... LIMIT 1)` and grouping sets made such copies too.

**Fix.** A `WITH` query with several references is a [subplan](subplans.md), or materialized if the statement is one SQLite statement. Row subqueries and the input of grouping sets are materialized if they choose among ties.

**Tests.** `gives_all_parts_of_statement_one_evaluation_of_common_table`, and the batches of `tests/differential/side_effects.py`.

**A gap.** Both tests still pass with the fix disabled. A `LIMIT` over tied sort keys would show the bug.
