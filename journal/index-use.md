# Keeping SQLite's planner useful

## Problem

The answers were right from the start, so only plan assertions and timings beside PostgreSQL could show that
lowering had hidden indexes from SQLite.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Columns need no affinity, since values arrive in their stored form | A rowid always has integer affinity, and SQLite uses no index on a column without one to compare with it. Every join from a primary key to its foreign key scanned | Integer columns are `INT`, and integer outputs of subqueries are cast |
| An explicit `COLLATE` on every text comparison is harmless | SQLite uses no index for an `OR` that contains `COLLATE`, nor for a row comparison whose column has one | It is left out where the column declares the same, and moves to the right side of rows |
| A low row estimate for functions is safest | At 25 rows SQLite built no temporary index on the other table | 1,000 rows |

## Measurements

Release build, 100,000 rows joined with 20,000 or with a series, the best of up to three runs through a
gateway. PostgreSQL 15 ran without parallel workers. The machine's load average was 100 to 200, so only
factors of ten mean anything.

| Query, ms | Before | After | PostgreSQL |
|---|---|---|---|
| `NOT EXISTS` on an unindexed column, rewritten as `IN` | over 5,000 | 39 | 25-56 |
| Series `LEFT JOIN` an unindexed table: the row estimate | 3,640 | 5.7 | 3 |
| Table `LEFT JOIN` a series, which is now materialized | 4,281 | 9.4 | 5-14 |
| Equality on a status and on an account, both indexed: `likelihood` on the status | 19.5 | 1.3 | 0.2-0.9 |
| Join on `upper(a) = upper(b)`: a subquery makes the key a column | over 5,000 | 154 | 58-98 |
| Series `LEFT JOIN` on `created_at::date`: the same | 3,030 | 64 | 35-39 |

## Statistics

SQLite's `ANALYZE` would choose better than the schema can. It was not built: connections and their prepared
statements move between tenants with equal schemas, so one tenant's statistics would plan another's queries,
and nothing runs `ANALYZE` automatically. The status rule needs evidence in the schema. The measured "after"
has a default on the status column; without any, the time stays as before.

## Still slow

- `FULL JOIN` without an index took over 5 s, against 37-48 ms. SQLite builds no temporary index on the
  right side of such a join. Since then fixed where one side is a table: see [daily-workloads.md](daily-workloads.md).
- `GROUP BY` sorts, and took 2 to 8 times PostgreSQL's hash aggregation. The outermost query now hashes.
- A `LATERAL` subquery encodes its rows as an array, and took 10 to 14 times as long.
- SQLite does not discount an ordered scan for `LIMIT`. A queue query whose partial index gives the order
  can lose to another index on one of the predicate's columns, followed by a sort.
