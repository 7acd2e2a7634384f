# A subquery loses the order of a view that is nested two levels deep

**Found by** the independent tester of exports (a model). Not fixed, and no fix was tried.

**Symptom.** A scalar subquery with `LIMIT 1`, `array_agg` or `ARRAY()` over a view with `ORDER BY` follows that order only if it reads the view directly. After `ALTER VIEW ... RENAME column`, the dump nests the view's query, so the loaded copy can answer differently from the source. SQL does not guarantee this order, but PostgreSQL 15 keeps it.

**Cause.** `apply_column_names` prints `SELECT * FROM (... ORDER BY ...) AS view(columns)`. Why the order does not pass through that level was not traced.

**Workaround.** Put `ORDER BY` into the subquery or the aggregate.

**Reproduction.** `tests/known_issues/histories/view_loses_order.py`.
