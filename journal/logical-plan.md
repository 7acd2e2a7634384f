# The logical plan, and what the catalog indexes

## Problem

The binder for SQLite rewrote `LATERAL`, `DISTINCT ON`, grouping sets, `FOR UPDATE`, `MERGE` and
set-returning calls into nested queries, and spent 4,000 lines on refusing statements whose side
effects SQLite orders differently. A planner cannot recover the meaning from those rewrites.

## The shape of the tree

| Option | Outcome |
|---|---|
| Relational algebra straight from the binder | Not built. Names, grouping rules and parameter types are decided per query block, and all of that code would have changed |
| Query blocks, as in PostgreSQL's `Query` | Chosen. The planner translates them to its own algebra |

The first run of the conformance cases on the whole new stack gave 3,580 of PostgreSQL's answers and
58 others, of which 13 were the binder's.

- **Sort keys are indexes of outputs.** With expressions as keys, `ORDER BY 1` copied its output, so
  nested subqueries doubled at each level, and a volatile key needed special cases.
- **Subqueries are equal if they differ only in their source ids.** The earlier binder reused ids
  within a select list to make equal subqueries identical. The planner needs unique ids. The first
  version compared only queries, and missed the id that `> ALL (query)` defines for its test.
- **`= ANY` of a constant array is a list.** Keeping it as an array looked simpler, but a stored
  predicate has that form for `IN`, so `ON CONFLICT ... WHERE status IN (...)` found no index.
- **`SET (a, b) = (query)` is one record.** One subquery per column could take another plan for each,
  and with a `LIMIT` another row.

Expression indexes store values that SQLite computed. The test fixture has about 100 expression and
partial indexes written by e20f9aff, and the new evaluator gave the same entries for all at the first
attempt.

## Row values in views

A view is stored as text, so `'(1,2)'::pairs` broke when `pairs` gained a column, and kept every column
from being dropped. Rewriting the text at each `ALTER TABLE` would move the positions by which all
other bindings are keyed. The view now records the column ids at the position of the literal or the
constructor, in the map that already holds the fields of `*`, so the format is unchanged. A view from
an earlier release has no such entry, and behaves as before.

## Look-ups in system catalogs

| Option | Outcome |
|---|---|
| Cache and index all rows of a relation per catalog | Not built. A migration alternates DDL with catalog queries, so it would rebuild the cache each time |
| Index the objects by name and member id, and compute the rows of the matches | Chosen |

With 1,000 tables of five columns, in the dev profile, in memory, on a busy 32-core machine, three
runs each:

| Statement | Without | With | Change |
|---|---|---|---|
| Columns and defaults of one table | 67-78 ms | 1.1-1.6 ms | Look-up by key (disabled by adding 0 to the key) |
| `CREATE TABLE` | 13-20 ms | 3.8-7.1 ms | A load starts from a recent catalog with mostly the same objects, and rare kinds of object are indexed (not timed apart) |
| `ALTER TABLE ... ADD` | 14-18 ms | 6.1-7.5 ms | The same |

A DDL statement still reads and hashes all rows of the catalog, `DROP` builds the whole dependency
graph, and `pg_attrdef` counts the earlier defaults for its OID.

## Concurrent index builds

The history that validates transactions has the old and new rows that a build needs to catch up, but it
is bounded, and a long build on a busy table would overflow it. The build collects only the ids of the
changed rows, and reads both versions from two snapshots.
