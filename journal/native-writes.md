# Modifications on the row store

## Problem

The previous writer read its source through SQLite and wrote through separate SQLite statements. A statement
had no snapshot of its own, so it buffered the source whenever a trigger or a function could see a write, and
deferred the writes of a `WITH` clause to its end. Both changed the order of side effects. Guards refused the
statements in which that might show, and some overdrafts still committed.

## Decision

A modification is an operator that pulls one row, locks it, computes it, fires its `BEFORE` triggers and writes
it. The row store hides the write from the running command, so nothing is buffered and nothing is guarded.
`INSERT`, `UPDATE`, `DELETE`, `ON CONFLICT` and `MERGE` share one insert and one change of an existing row.

| Question | Options | Choice |
|---|---|---|
| When is `SET` computed? | Before the lock and again after a conflict, as in PostgreSQL; once after the lock | After the lock. A volatile value is also computed for a repeated match of a join, because sequences show that |
| What does `MERGE` lock? | Each matched row; only a row that a clause changes | The latter, as in PostgreSQL. It costs one more look-up if a condition reads the target |
| Which columns does a write read? | The whole row; those of its expressions and affected constraints | The latter, so that writers of different columns do not conflict. A row trigger reads all |
| How is a foreign key checked? | A cursor on the index; a cached plan of a SQL statement | The plan, which also covers casts and the actions. In a profile of 100,000 checks, B-tree search took 25% and no function of the plan's start took 1%, so the cursor was not built |
| Where do events wait? | A persistent list in memory; a spool of values | The spool, which spills. A savepoint is its length, and a rollback leaves a gap |
| How does `COPY` run? | One suspended execution; one execution per row | One per row, which can restart by itself. The executions share a queue, and a command if they run functions |

## Measurements

`cargo bench -p celldb-sql-executor --bench operators -- write_` times statements on 100,000 rows. These figures
only show that no step is an order of magnitude off. celldb ran at `opt-level = 1` on pages in memory (best of
five), PostgreSQL 15 once without `fsync`, and not at the same time on an overloaded machine.

| Statement | celldb, ms | PostgreSQL, ms |
|---|---|---|
| `INSERT` | 220 | 192 |
| `UPDATE` | 277 | 412 |
| `ON CONFLICT DO UPDATE` | 397 | 739 |
| `MERGE` | 451 | 651 |
| `INSERT` with a foreign key | 429 | 1,299 |
| Two inserts and a cascading `DELETE` | 1,116 | 1,680 |
| `BEFORE` trigger | 372 | 235 |
| `AFTER` trigger that inserts | 652 | 886 |

## What failed

Each of these now has a test.

- **A cascade left an orphan at `READ COMMITTED`.** An update of an integer primary key gives its row another
  id, so the row looks deleted to a statement that can no longer restart. The statements of foreign keys now
  repeat until none of their rows has changed under them. An ordinary statement in that state still skips such a
  row, whereas PostgreSQL follows it.
- **Remembering the last key found was unsound.** One cascade can find a key, delete it and write it again. Each
  referential action now clears that cache.
- **A pending check cannot rely on its row's id alone,** for the same reason as the first. Searching for any row
  with the key is exact for a validated constraint, but blames old rows under `NOT VALID`. A log of moves gives
  those checks their row.

## Comparison with PostgreSQL

`tests/recorded` has the statements of the former guards' tests, with the outcomes of up to 20 plans of
PostgreSQL. A generator also produced 800 schemas with foreign keys, triggers and generated columns, and ten
transactions for each. Four schemas differed. In three, a `MERGE` failed with the error that the other order of its two
rows gives. In the fourth, a statement and its `WITH` clause updated one table, and PostgreSQL's second update
cancelled the `AFTER UPDATE OF` statement trigger of the first. celldb fires it.

Fourteen recorded cases first accepted an outcome that none of those plans gave. One remains.

| Cases | Difference | Resolution |
|---|---|---|
| 5 | A balance check below `rank() OVER (ORDER BY id)` saw the previous debit | PostgreSQL reads to the end of the default frame, so one row beyond the peers, even for `rank`. A window over a volatile input now does too |
| 3 | A `STABLE` function that reads a trigger's setting ran between the writes, because a unique key made the sort unnecessary | In a modification, a projection with such a call over a scan passes on no order of several keys |
| 1 | An inlined function was postponed past a sort as if it were expensive | Only a function that stays a call is |
| 1 | Two volatile conditions had the same cost, because a widening cast has no node | The cast is counted |
| 1 | An unused `LEFT JOIN` | The join was already removed; the accepted outcome was obsolete |
| 2 | The order of tied rows, and of rows without `ORDER BY` | The cases now state a total order, and were recorded again |
| 1 | A `FOR` loop in `DO` fetches one row at a time | Open. PostgreSQL does so too outside a transaction block, and the executor does not know whether there is one |
