# Plans that grow faster than the job

## Problem

The daily workloads had one shape of each kind. About 130 further shapes ran on the same 300,000 payments, beside
PostgreSQL 18 without parallel workers. All answers were equal. Four did not finish within the timeout, and several scanned a table to
return a few rows.

The figures are CPU milliseconds of the one thread that runs the query, the best of one or two runs on a shared machine with a load average
of 25 to 110. The same query varied by up to 2 times, so only larger factors mean anything.

| Change | Query | Before | After | PostgreSQL |
|---|---|---|---|---|
| Hash join | `FULL JOIN`, no index | 884-1,065 | 395 | 267-353 |
| | Inner join on two unindexed columns | 877 | 235 | 160-182 |
| | `NOT EXISTS` with an equality and an inequality | Timeout | 23 | 16-27 |
| | `NOT EXISTS` on `lower(a) = lower(b)` | Timeout | 34 | 49 |
| | `EXISTS` around a join | Timeout | 32 | 27-49 |
| | A count for each of 20 merchants | 655 | 177 | 608-776 |
| Materialize an unindexed common table | `EXISTS` on it | Timeout | 178 | 37-59 |
| Specialize for a parameter that has a value | `$1 IS NULL OR a = $1` | 27 | 1.5 | 0.7 |
| | `a = coalesce($1, a)` | 16 | 1.1 | 0.3 |
| Add an implied `IN` | `EXISTS` that selects one customer | 30 | 1.6 | 0.6-0.9 |
| Skip the search for nulls | `(a, b) NOT IN (...)` on `NOT NULL` columns | 281 | 10 | 16 |
| Hash nested groupings | Join with a grouped subquery | 197 | 70 | 51-64 |
| | `ROLLUP` of two keys | 583 | 182 | 82-86 |
| Skip to the pattern's next character | `LIKE '%123%'` | 330-344 | 117 | 44-65 |
| Sort with the first key inline | `percentile_cont` | 994-1,037 | 624 | 114-181 |
| Compare a pattern's first letter first | `to_char` | 318-509 | 267 | 119-136 |

A shorter path for parsing and comparing `numeric` values was not separable from the noise: five aggregates over one column took 102-174 ms before
and 72 after, while PostgreSQL took 75-111.

## The hash join

SQLite has only nested loops. Its temporary B-tree outgrows a cache of 2 MB, its Bloom filter does not hash strings, and inside a correlated subquery
it builds no index on a table at all. Three separate rewrites covered computed keys, `FULL JOIN` and the simplest `EXISTS`.

| Option | Why not |
|---|---|
| A larger cache for temporary B-trees | Copying and finding pages was about 20% of the profile, too little. |
| `s.rowid IN (SELECT ... FROM probe(key))` as an extra condition | It fits everywhere, but collects all matches for each outer row, so `EXISTS` on a common value becomes quadratic. |
| Keys and rows in the table, as in PostgreSQL | About 100 bytes per row, and no way to spill. |
| Hashes and rowids only, with the original condition repeated | Chosen: 20 to 24 bytes per row, and a collision cannot change an answer. An outer join reads each matching row twice. |

Only the last was built, and it replaced the three rewrites. The table is built by an aggregate in an uncorrelated subquery, so SQLite supplies
the parameters, the filter and the rule that it runs once. It costs when there is only one outer row: such a `LEFT JOIN` took 20 ms
against PostgreSQL's 6.

10,500 generated queries with up to five joins of every kind, nested subqueries and random indexes gave PostgreSQL 15's answers.

## Joins with subqueries

A matrix of 133 queries crossed four kinds of join and two correlated forms with views (joined, computed, grouped, nested, sorted, `UNION ALL`) and with keys
(integer, `numeric`, `lower(text)`). On 6,000 rows, 82 exceeded a timeout of 750 ms, far more than the two known shapes. Now each takes under 240 ms, and under 2.4 s on 60,000 rows.

| Change | Timeouts left |
|---|---|
| Swap `RIGHT JOIN`; split `FULL JOIN` into two `LEFT JOIN`s; store an operand with its computed keys as columns | 41 |
| Merge a view into a correlated subquery if that gives a hash join | 12 |
| Store any other correlated source with its keys, and follow views on views | 0 |

| Option | Why not |
|---|---|
| A hash table that holds the subquery's rows | It cannot spill, and a materialized table can. Not built. |
| Store every correlated view | For one outer row it computes the whole view, where a merged view still uses the indexes of its joins. Not built. |

Generated queries against PostgreSQL 18 found three mistakes in the first version. Sibling subqueries reuse source ids, so a view was taken for a table.
SQLite passes a rowid through only one parenthesized join. A temporary index sorts equal keys by the remaining columns, which changed the order that
`array_agg` saw; the stored copy now starts with a row number. They also showed an older fault: SQLite copies conditions into a subquery in reverse order,
so `n <> 0 AND 1 / n > 0` failed.

## Errors in rows that PostgreSQL skips

A stored copy computed `10 / n` also for rows without a match. PostgreSQL merges the view and divides after the join.

| Option | Result |
|---|---|
| No stored copy if an output may fail | Not built. Almost any call may fail, so most views would be joined in quadratic time again. |
| Store the operands, and compute the output after the join | Chosen. On the nullable side of an outer join, a `CASE` on a constant column keeps the added rows null. |

A view's division is now inside a `CASE` on the view's filter, and a strict call on a `NULL` constant is written as `NULL`. The latter is not done in
the binder, which must still see the operands to report an ungrouped column. `tests/conformance/fallible_expressions.sql` has 35 statements, of which 14 failed before.

In a matrix of 657 queries against PostgreSQL 15, the wrongly raised errors fell from 95 to 12. [The manual](../docs/sql.md#query-plans) lists the remaining shapes.
In 20 other queries PostgreSQL divides before the join and fails, where celldb now returns the matching rows.

## Read-ahead

Read-ahead assumed that a scan reads ascending page numbers. That holds for a table that was loaded once and is read forwards, which was the only case
measured. It now follows the child pointers of the parent page. Wall milliseconds behind a cache of 4 MiB, one run each, at a load average of 38 before and 111 after:

| Query | Before | After |
|---|---|---|
| The last 100,000 rows, backwards | 450 | 96 |
| 50,000 rows backwards through an index | 596 | 119 |
| Scan of an index that grew in random order | 1,092 | 168 |
| `DROP TABLE` of 300,000 rows with that index | 2,004 | 321 |
| The whole table forwards, as the first query after a restart | 240 | 419 |

The last row is the case that the old rule served; the quiet machine's figure for it, in `docs/performance.md` of commit `2969102d`, is the one to trust.

## Still slow

- **Rows that an index finds in no order** are one round trip each if they are not cached.
- **A bulk `DELETE`** took 15 to 23 times PostgreSQL's CPU, which leaves the indexes to a later vacuum ([with that vacuum it is 2.4 times](large-transactions.md#bulk-delete)). `DROP TABLE` reads every page, where PostgreSQL unlinks a file.
- **`LATERAL`** is 4 times slower, because its rows pass through SQLite as text. Arithmetic has [its own entry](row-costs.md).
- **Grouping sets** read their input once for each set.
