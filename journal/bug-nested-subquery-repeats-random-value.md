# A nested correlated subquery repeated a random value

**Found by** a tester of SQL answers (a model) as a lead, and confirmed by a comparison with PostgreSQL.

**Symptom.** `(SELECT value FROM (SELECT * FROM token) AS nested WHERE id = outer.id)` over a view with `gen_random_uuid()` returned 2 distinct values for 40 outer rows, and PostgreSQL 40.

**Cause.** SQLite kept the rows in a temporary index. That was prevented only if the call was directly in the subquery's select list. `VALUES` was materialized.

**Fix.** The search follows the column through nested subqueries, set operations and `VALUES`.

**Open.** If the correlated subquery joins the view to another item, the view is still materialized once for the statement. A coroutine there could be repeated as an inner loop, and give one row several values within the join. `answer_differs_from_postgres.py` shows it.

**Test.** `computes_random_output_of_nested_subquery_for_each_outer_row`.
