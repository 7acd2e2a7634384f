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
| A second tester (a model) found the same with `FOR UPDATE`, `HAVING`, and a `WITH` query that only `EXISTS` reads | The first fix left these out | They are covered. `VALUES ... LIMIT` and a lateral call in a join of a recursive term are refused. |
| A write behind a parameter default, a domain or `EXECUTE` counted as read-only | `may_reach_word` did not follow these | It does |

## Inverting the guard

A third tester (a model) found a filtered `EXISTS` and a guard under a `LEFT JOIN`. Listing bad shapes had failed three times, so `bind/call_count` now accepts a call only in known positions.
`tests/differential/call_positions.py` composes positions, and compares the counts with those of PostgreSQL under several planner settings.

| Build | Statements | Same | Refused | Different |
|---|---|---|---|---|
| Before | 4,000 | 3,077 | 421 | 490 |
| After, with a new seed | 4,000 | 2,988 | 1,005 | 4 |

The rest failed in PostgreSQL. One of the four was then fixed. The others need PostgreSQL's propagation of constants, or a `NOT NULL` column tested for null.
Another 6,000 gave 8 differences. Four were then fixed: `AND` inside `OR`, and correlated grouping sets. The others have a constant or unread output, or a lateral call over a repeating join.

Given PostgreSQL's answer instead of a refusal: `SET` for a row that a join repeats, a constant after the call in `AND` or `OR`, a subquery beside a null, a subscript of a null array,
the operands of `INTERSECT` and `EXCEPT`, the order of conditions by cost, `ON CONFLICT ... WHERE`, and a sorted operand of `UNION ALL`, which ran twice.

**Cost.** 366 of those refusals had the right count before, on that data. Most of the sample that was read depends on the data or on PostgreSQL's plan, such as a writing function in a join's condition.
Of 34 ordinary statements written for the purpose, two stay refused: a lateral call in a join of three items under a `LIMIT`, and a call in `WHERE` beside `EXISTS`.

**Open.** Those cases, and a row limit that equals the number of rows while a stored operand has later calls. Refusing the latter would refuse a driver's fetch of one row from any join with such a `WITH` query.

**Not refused.** Whether an operand of a join runs when the join has no row depends on PostgreSQL's join order. Refusing that would refuse `UPDATE ... FROM f()`.

**Tests.** `refuses_writing_function_where_its_call_count_is_unknown`, `calls_writing_function_as_often_as_postgres`, `refuses_to_discard_rows_that_had_side_effects`, `finds_writes_behind_defaults_domains_and_dynamic_statements` and `tests/differential/side_effects.py`.
