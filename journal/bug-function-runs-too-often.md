# A writing function ran too often

**Found by** the independent testers of SQL and of clients (models).

| Symptom | Cause | Fix |
|---|---|---|
| A function in `FROM` booked one transfer up to five times | No traversal saw its callee, and SQLite restarted it | `has_callee` sees it, and it is a [subplan](subplans.md) |
| An uncorrelated subquery ran for each row of `RETURNING`, or each operand of a union | It was copied | A subplan |
| 100 payouts for `ORDER BY random() LIMIT 3` | A volatile sort key, or a call in a subquery, kept all outputs below the sort | Only the keys stay there |
| A false `NOT EXISTS` did not stop a function in `FROM` | SQLite tests a condition with a subquery inside its first loop | The condition becomes a call, which SQLite tests first |
| `true OR f()` called `f` | SQLite evaluates both operands of a value | A `CASE` |
| A client that fetched one row of a subquery committed 100 payouts | The subquery was materialized | It is a co-routine if it is the only item. In a join, discarding a row is refused |
| A second tester (a model) found the same with `FOR UPDATE`, `HAVING`, and a `WITH` query that only `EXISTS` reads | The first fix left these out | They are covered. `VALUES ... LIMIT` and a lateral call in a join of a recursive term are refused. A filtered `EXISTS` still computes the whole `WITH` query |
| A write behind a parameter default, a domain or `EXECUTE` counted as read-only | `may_reach_word` did not follow these | It does |

**Tests.** `calls_writing_function_as_often_as_postgres`, `refuses_to_discard_rows_that_had_side_effects`, `finds_writes_behind_defaults_domains_and_dynamic_statements` and `tests/differential/side_effects.py`.
