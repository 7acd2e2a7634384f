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

## Regressions and further counts

A fourth tester (a model) found these.

| Symptom | Cause | Fix |
|---|---|---|
| A reading function was refused in a join, also in a view of an earlier release | The word `share` or `execute` counted as a write, and a column's name as a call | The parser records writes and locking clauses. A name is a call only before a parenthesis. `EXECUTE` whose strings have a query is accepted, and the interpreter refuses its first write |
| `db export` failed on a view with a refused call | It took the view for invalid | It accepts that refusal |
| A recursive `UNION` with a volatile function was refused | The term was materialized | SQLite does not merge a recursive term, so it stays plain |
| A correlated `WITH` query with a reading function and two references was refused | Functions are volatile by default | It is accepted if its calls are repeatable |
| Wrong counts for a set-returning function in SQL under `LIMIT`, an argument that inlining drops, an output beside a set-returning call, and a subquery of a constant column | The check did not model these | 0A000 |
| `SELECT INTO` took the only row of a joined `WITH` query, whose condition ran for the later rows too | Only a discarded row was refused | If the call is in a condition, reaching the row limit is refused |

**Cost.** `SELECT pay(1), generate_series(1, 2) LIMIT 1` had the right count, and is refused.

## The remaining differences

68,000 generated statements gave 76 differences. Most needed one of PostgreSQL's simplifications, and are now refused by class (`call_count/conditions.rs`). Three had a cause that ordinary statements reach, and get PostgreSQL's count:

| Symptom | Cause | Fix |
|---|---|---|
| With `ORDER BY`, a subquery or a division in an untaken branch of a volatile output ran | Splitting the query moved every non-volatile part below the sort | A branch takes only columns and aggregates from there |
| A `WITH` query with two references ran behind a false guard | SQLite fills a materialized table eagerly at its second reference | Each reference reads the subplan itself |
| A lateral call paid in key order, below a subquery with `ORDER BY` | SQLite drops the order of an operand of a join | The subquery becomes a barrier |

A weighted limit on the nesting of joins, guards, limits and subqueries was tried, and refused 28 statements of `side_effects.py` that were right. Only a join inside a join is refused.

Accepted again: `ON 1 = 1`, a condition that reads both tables of an inner join, and one bound on the key of a limited sort.
Of 85 ordinary statements written for the purpose, 6 stay refused, and 12 were before. For five of them the count depends on PostgreSQL's plan, such as a condition on one table of a join.

**Cost.** The generator's refusals rose from 26% to 30%.

**Open.** Two further seeds of 30,000 statements gave 1 and 5 differences. The first, the cost of an integer cast, is fixed.
Two of the five, an unused aggregate and a correlated `EXCEPT ALL` in a join, are now refused. The others have `HAVING` under `LIMIT` in `INTERSECT`, a row comparison with a subquery, and an `EXISTS` that PostgreSQL folds.
An operand of a join that has no row can also run.
A function with `EXECUTE` whose write is invisible in its strings escapes the refusal if it is never called, although PostgreSQL might call it.

**Not refused.** Whether an operand of a join runs when the join has no row depends on PostgreSQL's join order. Refusing that would refuse `UPDATE ... FROM f()`.

**Tests.** `refuses_writing_function_where_its_call_count_is_unknown`, `calls_writing_function_as_often_as_postgres`, `refuses_to_discard_rows_that_had_side_effects`, `accepts_reading_function_in_any_position`, `accepts_several_references_to_correlated_query_that_only_reads`, `refuses_dynamic_write_where_its_call_count_is_unknown`, `refuses_calls_that_postgres_folds_skips_or_repeats`, `view_with_refused_call` in `check_export.py`, `refuses_calls_beside_parts_that_postgres_simplifies`, `counts_calls_behind_guards_branches_and_join_conditions`, `finds_writes_behind_defaults_domains_and_dynamic_statements` and `tests/differential/side_effects.py`.
