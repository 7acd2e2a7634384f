# A writing function ran under `LIMIT 0`

**Found by** a run of generated statements against PostgreSQL.

**Symptom.** `SELECT (SELECT cardinality(ARRAY(SELECT id FROM create_payout(1) AS id LIMIT 0)) FROM cards ORDER BY 1)` made a payout.

**Cause.** The sort key copies the subquery. At the second reference to a materialized table, SQLite fills it before it tests the limit.

**Fix.** An uncorrelated subquery whose limit may be 0, and that reads a subplan with side effects, is a subplan itself, like one with a guard.

**Test.** `skips_call_under_limit_zero_in_a_sort_key`.
