# Finding the queries that are far slower than PostgreSQL's

## Problem

No query should take over 10 times as long as on PostgreSQL 18, and reports should equal one of its processes. The planner's
own test queries were written with it, so they could not show what it lacked.

## Method

`scripts/compare_queries.py` runs each query of a file on a cell and on PostgreSQL alternately, and compares every answer.
The seven schemas in `scripts/queries` were written in four rounds, each after the previous round's fixes. Each round found
new gaps, so a fourth would too.

The machine was shared with builds throughout, at a load of 100 to 700 on 32 cores. A round trip to the cell then took 1 to
20 ms, against 0.2 to 1 ms for PostgreSQL, so only large ratios mean anything. Each was confirmed with `EXPLAIN ANALYZE`.
Rounds 1 and 2 were first timed on a development build.

## Gaps

| Round | Query | Ratio before | Change |
|---|---|---|---|
| 1 | A condition or a limit on a set-returning SQL function | 380-1,787 | Its body replaces the call. So does that of a scalar function, which had also hidden values from the estimates |
| 1 | A page of a `UNION ALL` view with `OFFSET`; its `max` | 121-302 | Each branch keeps limit plus offset rows. Sorted branches can be merged |
| 1 | `rank() <= 10`; `row_number()` of one partition | 54-215 | A limit with ties ends the window |
| 1 | The newest payments of a few merchants, one of them dominant | 77 | See below |
| 1 | `EXISTS` over a join with a rare value | 70 | Correlated conditions are also taken from the inputs of that join, so it can run first |
| 1 | `merchant_id = $1 AND id < $2` with an index on the merchant | 23 | A range may end with the row id. The recorded read covers whole keys, and the filter narrows it |
| 1 | `OFFSET 100000` | 17 | The index skips rows without the table |
| 2 | `dense_rank() <= 5` | 451 | The limit counts groups |
| 2 | `status NOT IN (...)` with an index `WHERE status <> ...` | 69 | The proof expands the list |
| 2 | A sorted page of a view with subqueries | 28 | They run after the sort |
| 2 | `FULL JOIN ... USING (id) WHERE id = $1` | 20 | Both inputs get the condition |
| 3 | `starts_with`, `~ '^x'` and `SIMILAR TO` | 23-74 | The literal prefix bounds an index |
| 3 | `ORDER BY CASE WHEN $1 = ...` | 49 | The plan has a guard, and constant keys are removed |
| 3 | `AT TIME ZONE` for each row | 9 | The name was searched among all abbreviations each time |
| 4 | A look-up or a correlated subquery by `loan_id`, with an index that starts with the tenant and the currency | 74-228 | A skip scan enumerates the combinations of up to three consecutive keys |
| 4 | `posted_at >= start`, where `start` comes from a one-row relation | 74 | A look-up had to save a quarter of a whole scan, which an inequality's default third of the rows never did. Without an equality, any saving counts. Raising the bound to the scan's own cost was not enough, because that omits the condition |
| 4 | `min(lower(email))` | 41 | Extremes may be immutable expressions |

Two estimates were plainly wrong. A sample of 127 rows counted as the whole table, which gave 118 rows per key instead of 1.
And no index could measure a column behind a nearly constant one, which gave 2 rows per account instead of 28.

## Frequent join keys

| Option | Outcome |
|---|---|
| The average frequency | Read 221,421 rows for the 10 newest payments of five merchants |
| Sample the filtered side, and measure its keys in the other's index | Not built. It misses one dominant merchant among hundreds |
| Look the other side's frequent keys up in the filtered side | Chosen. It takes at most eight look-ups, and the sample exists already |
| Limit each look-up of the last join | Also built. It needs no estimate, but an index in the order of the query |

## Stored `jsonb`

Each row's document was parsed into a tree, even to print it or to read one member. It now stays text until a function needs
the tree. Grouping 12,000 documents of 1.2 KB by a member then took 1.2 times PostgreSQL's time; the old code was not timed on
those. On 300,000 documents of two members the ratio stayed between 1.6 and 4.6, as before within the noise.

## Results

The quietest run was before round 3, with a release build and both servers on the same 8 cores. Ratios are geometric means.

| Schema | Queries | Ratio | Worst | Reports | Ratio | Worst |
|---|---|---|---|---|---|---|
| billing | 40 | 2.3 | 12.3 | 12 | 2.0 | 4.2 |
| ledger | 41 | 3.2 | 12.9 | 12 | 1.7 | 4.2 |
| marketplace | 35 | 2.3 | 7.5 | 18 | 0.8 | 2.4 |
| payments | 60 | 1.7 | 7.2 | 19 | 1.4 | 4.6 |
| support | 43 | 1.5 | 7.4 | 10 | 1.4 | 3.8 |

The queries over 10 took under 13 ms, and were different ones in each run. A later run, while all 32 cores were busy, gave
2.2-4.6 for queries and 1.4-2.5 for reports. So reports do not yet equal PostgreSQL's. Their profiles show cache misses in hash
tables and sorts. A join on unique keys now skips two arrays, and a sort abbreviates two keys; neither gain could be measured.

The cost constants are still not calibrated, because no timing was stable enough.
