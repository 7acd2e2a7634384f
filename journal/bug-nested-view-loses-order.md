# A subquery lost the order of a nested view

**Found by** the independent tester of exports (a model).

**Symptom.** A scalar subquery with `LIMIT 1`, `array_agg` or `ARRAY()` over a view with `ORDER BY` followed that order only if it read the view directly. After `ALTER VIEW ... RENAME column`, the dump nests the view's query, so the loaded copy answered differently from the source. SQL does not guarantee this order, but PostgreSQL 15 keeps it. Generated queries showed the same for `LATERAL`, for `WITH` queries, and for directly read views with `DISTINCT` or `GROUP BY`.

**Cause.** In a subquery, SQLite serves an equality on a `FROM` subquery with a temporary index, which sorts equal keys by the other columns. The guards against that looked only for an `ORDER BY` in the source itself, and only for some readers.

**Fix.** `lower/source_order.rs` finds the `ORDER BY` at any depth. An equality moves into a source that only joins, filters, projects and sorts, where permanent indexes still serve it. Any other source is stored with row numbers if the equality is correlated. An uncorrelated equality becomes `key IN (value, value)`, for which SQLite builds no index.

**Failed attempt.** Moving only the equalities put them before their guards, so `n <> 0 AND quotient = 1` failed with 22012. All conditions now move, in their order.

**Limit.** A join does not keep the order of an operand. In PostgreSQL that depends on the plan. `answer_differs_from_postgres.py` shows it.

**Rejected.** `NOT INDEXED` at every level would sort the source again for each outer row.

**Tests.** `subquery_receives_the_order_of_a_nested_view`. `work_for_a_nested_sorted_view_is_proportional_to_the_tables`, `condition_on_a_nested_sorted_view_guards_a_later_division` and `correlated_sorted_view_computes_no_unused_output` guard the neighbouring cases.
