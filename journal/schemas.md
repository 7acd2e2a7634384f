# Schemas, temporary objects and notifications

## Problem

ActiveRecord could not connect, and `pg_dump`, drizzle-kit, TypeORM, Sequelize, pgledger and procrastinate each stopped at a refusal. Small programs that use them, in `tests/applications`, decided what was added. Nothing here was timed.

## The search path

Plans are shared between sessions, so names had been resolved as if the path were `public`. Each plan recorded whether that mattered, and every place that ran one checked the session's path.

| Option | Assessment |
|---|---|
| Pass the path to each look-up | The binder, DDL, the interpreter and the printers would all need another parameter |
| Qualify the names in the text before compiling | Function bodies and `regclass` values are resolved at run time |
| Make the path part of the `Catalog` value | Chosen. Every look-up already has a catalog, and all those checks could go |

A catalog keeps only the schemas of the path that exist. So `"$user", public` and `public` are the same catalog in a usual database, and tenants still share plans. Its maps are behind `Rc`, so a session with another path copies no object.

A schema lists its members, instead of each object naming its schema. No stored object changed its encoding.

Stored expressions are text that validation and `ALTER COLUMN` parse again. They are kept in the form of the default path, and qualified for the reader when printed. `pg_dump` needs that, because it reads with an empty path.

`db import` listed only the tables of `public`, relying on the refusal of `CREATE SCHEMA`. With schemas it would have skipped the other tables' rows and verified the rest.

`db export` stays although `pg_dump` works: it needs no PostgreSQL installation, its dump is one transaction, and it carries settings and checks that read tables.

## Temporary objects

SQLite's temporary database belongs to a connection, but connections are pooled, and a rebase moves a transaction between snapshots. A second kind of table would have touched every path of the engine. They are therefore ordinary objects in a schema that is named after the session. The price is a replicated schema change for each.

## Notifications

Putting them in the log would let a listener survive a takeover, but would need a position per listener and retention. PostgreSQL's clients already reconnect and poll after a lost connection, so a listener ends with its owner, as a holder of advisory locks does. Pending commands are part of `TransactionState`, which savepoints, exception handlers and discarded runs already restore.

## Quadratic cases

Debug build on a loaded machine, so only the ratios matter.

| Statement | Before | After | Change |
|---|---|---|---|
| `(a, b) NOT IN (query)`, 2,000 rows | 0.25 s | 0.01 s | After a miss, search only the rows that have a null |
| A subscript for each of 2,000 elements | 0.36 s | 0.02 s | Keep the last decoded large arguments |
| A `jsonb` look-up for each of 1,000 keys | 0.5 s | 0.01 s | The same |
| 20 chained `WITH` queries that each use a column twice | Out of memory | 0.01 s | Materialize one when inlining would exceed 128 references |

The cache alone did nothing for 20,000 elements, because each subscript still copied the array to a worker thread. A look-up still compares the stored bytes, so it is linear in their length. 20,000 subscripts take 0.23 s, where they had not finished in 6 s.
