# Queries in SQLite, writes in Rust

## Problem

A write must give PostgreSQL's constraint names in PostgreSQL's order, read the state before the statement,
never update a row twice, and tell the engine which rows to lock before it changes them. SQLite's own
`UPDATE`, upsert, `RETURNING` and foreign keys do none of these. A payment has five writes, and the budget
for a whole request is about 50 µs.

## Options

**One SQLite statement per write**, with checks as function calls and a slower path for hard cases. This
was the starting assumption, and it was not built: row locks need a call between finding a row and writing
it, and every rule would have existed once for each path.

**An own executor over SQLite's B-trees** would avoid every trap and allow hash joins, but needs a planner.
It was not built.

**A query finds the rows, Rust computes and checks them, and a statement by rowid writes them.** An update
costs two SQLite statements instead of one. It needs a second evaluator for the typed tree, about 250 lines.
Foreign keys become SQL statements on the same compiler, as in PostgreSQL.

## Measurements

`cargo bench -p celldb-sql`: in memory, inside one transaction, the fastest of five rounds, on a shared AMD
EPYC machine with a load average of 74 on 32 CPUs.

| Statement | µs |
|---|---|
| Point read by integer key | 0.54 |
| The same with `FOR UPDATE` | 0.84 |
| 20 rows from an index, backwards | 7.4 |
| Insert | 0.70 |
| Insert with an identity, a default, an index and a foreign key | 2.0 |
| Update of a `numeric` with a `CHECK` | 1.2 |
| Upsert that updates | 1.7 |
| The update with inlined literals, which become parameters | 2.2 |
| The same, parsed, bound and prepared each time | 25 |
| Opening a connection and registering the functions | 14 |

The second statement of an update costs well under 1 µs, so there is one path for all writes.

## What the comparison with PostgreSQL found

The first run of 1,052 recorded statements had 12 differences, and generated statements found more.

- PostgreSQL computes constant expressions while planning. `INSERT ... VALUES ('too long')` therefore
  consumes no sequence value, and `SELECT 1 / 0 FROM empty` fails. Inserts now compute all constants first,
  and other statements keep a list of constant calls to evaluate before they start.
- Deferring writes changed which of two errors is reported, in 9 of 108,000 generated statements. When a
  later row fails, the deferred writes now run first, and their error wins.
- SQLite's `lag` returns the default for a negative offset, and its `UNION` keeps the last of equal rows.
- `real` and `double precision` have one stored form, so the cast between them was left out. The evaluator
  in Rust then compared two kinds of value.

Replacing literals with parameters looked safe, because any mismatch fails to compile and falls back to the
original text. Two cases compile with another meaning, and were found by reading, not by tests: a literal on
the left of `BETWEEN` gets two types, and `a + 1` must be recognized as a key of `ROLLUP (a, a + 1)`.
