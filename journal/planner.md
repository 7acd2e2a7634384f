# A cost-based planner without stored statistics

## Problem

SQLite chose plans from the schema alone. In a tenant's database, `organization_id`, `currency`, `status` and
`deleted_at` are nearly constant and often start an index, so it searched for a value that almost every row has.
Ordinary queries took up to 1,256 times as long as on PostgreSQL, and adding an index could cause that.

Two things differ from PostgreSQL. Thousands of databases share one catalog and should share plans. And a node
takes over a thousand databases at once, and must not read more than their statements need.

## Where estimates come from

| Option | Outcome |
|---|---|
| `ANALYZE` into a stored table | Not built. It needs a scheduler, log traffic and a format, and is stale right after a load |
| Counters and sketches kept by each commit | Not built. They add bytes and a shared hot page to every payment |
| Descents of the B-trees when a statement is planned | Chosen. Nothing is stored, so nothing is stale or rebuilt |

The planner asks three questions: a table's size, the size of an index range, and a sample of 128 rows.

- All of a scan's conditions are tested together on the sample, which captures correlated columns.
- A range below 5% of the table replaces the sample's answer, which is noise there.
- A distinct count comes from the sample. If an index starts with the columns, up to six sampled values are
  looked up in it, because a sample cannot tell 6 rows per value from 600.
- A sample reads a page per row, so each node keeps 16 MiB of them, until the size changes by 20% or for 5 minutes.

A statement is first planned with default estimates. It asks nothing if that plan has only look-ups by unique keys,
or one unfiltered range under a limit. The same holds if there is nothing to choose. If no table has over 200 rows, it asks
only for sizes. A table is not sampled if one of its index ranges is shorter than a sample.

## Who shares a plan

| Option | Outcome |
|---|---|
| A plan per database | Not built. A takeover would plan every statement again for each database |
| One plan per catalog | Not built. The first tenant, or the first parameter value, would decide for all |
| Several plans, each with the answers that it was built from | Chosen |

A plan serves any execution whose answers are within a factor of 4. A table that grows thus moves to another plan,
and nothing is invalidated. Conditions on parameters that the plan needs to be correct (a partial index,
`$1 IS NULL OR ...`) and table sizes are checked at every execution. Ranges and samples would cost as much as a short
query, so they are checked only for a plan that costs over 2,000 rows, or after a cheap plan has read that many.
The price is one slow execution per statement and node, and another after each 100,000 checked ones.

## Search

- Joins are ordered by dynamic programming, one input at a time, with either side hashed. Outer, semi and anti joins
  are inputs with prerequisites. Only the 640/n cheapest sets of each size are extended, which is exhaustive up to
  8 inputs. A star of 63 tables takes 0.07 s to plan, and one of 390 takes 0.45 s (development build).
- An inner input is planned again with the join's conditions as its filter. That one mechanism gives index joins,
  look-ups in system relations, and conditions pushed into grouped views and unions. A budget bounds the repetitions.
- A correlated equality without an index reads a hash table that is built once. This covers scalar subqueries, `EXISTS`
  under `OR` and recursive queries, which would each need a rewrite of their own.
- Trees store null lowest. A scan reads the nulls of one key separately, and a skip scan extends that to the next key.
- An ordered scan with a filter pays 5% of its rejected rows before its first row, because they may all come first.
  With 2%, the last 20 transfers of a dormant account took 5,630 rows of the primary key instead of 40 of two indexes.

## Results

The 51 statements of `crates/sql-executor/tests/planner/tenant_queries.txt`, on 24,000 payments. They were written
together with the planner, so they favour it. Rows are those that scans read, from `EXPLAIN ANALYZE`.

| Planner | Rows read | Statements over 10 times their bound |
|---|---|---|
| Complete | 9,860 | 0 |
| Without decorrelation | 73,845 | 3 |
| Without join ordering | 180,638 | 8 |
| Without rewrites | 285,705 | 10 |
| Without hash joins and look-ups | 1,193,319 | 2 |
| PostgreSQL 18 after `ANALYZE` | 1,246,089 | 7 |

[query-comparison.md](query-comparison.md) has the times on a cell, and the gaps that other schemas have shown.

## What failed

- The conditions that a locked row must pass again were first translated twice, subqueries included. Thirty nested
  `FOR UPDATE` subqueries then never finished planning, and a recheck would have locked a second job. They are now shared.
- A subquery with side effects first counted as volatile, so `WHERE id = (SELECT ... FOR UPDATE SKIP LOCKED)` could not
  use the key. One that runs once is stable for its callers.
- Computing every output after the sort is cheaper, but a stable function that reads a setting then saw the writes of
  triggers. Outputs now have PostgreSQL's positions.
- Outputs of a view on the nullable side of a join were computed below it, and divided by zero for unmatched rows.
