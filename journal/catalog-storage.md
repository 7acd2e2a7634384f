# Storing the catalog

## Problem

A cell has 4,000 databases, and a takeover opens about 1,300 at once. The schema of each must commit, roll back and replicate with its data, cost almost
nothing in an idle database, and load without parsing the same definitions 1,300 times.

## Options

- **Catalog tables as in PostgreSQL** (`pg_class`, `pg_attribute` and so on as SQLite tables) cost a page for each table and index in every tenant, and a
  cold load reads all of them. Rejected without measuring.
- **SQLite's own schema** cannot express PostgreSQL's types, sequences or constraint names, and its `ALTER TABLE` is too weak.
- **One serialized value for the whole catalog** is the simplest, but every statement of a migration would log most of it again.
- **One row per object, and a header with a hash of the content.** Chosen. `pg_catalog` is computed from the loaded value when a query asks for it.

The hash keys the caches of catalogs and plans, which tenants share. A fast hash such as xxh3 would let a tenant construct a collision and give its own
plans to a neighbor, so it is SHA-256, cut to 128 bits.

## Measurements

Release build, in-memory SQLite, best of 10 to 30 runs on a shared AMD EPYC machine.

| | The sale's 3 tables | 300 tables of 17 columns |
|---|---|---|
| Catalog rows | 564 bytes | 206 kB |
| Load, first on the node | 11 µs | 4.6 ms |
| Load, equal schema in use | 4.8 µs | 5.5 µs |
| Load after one `CREATE TABLE` | 8.6 µs | 1.4 ms |

A database without objects has no pages, and the sale's schema has 8, of which the catalog takes one.

## Wrong guesses

- The first version shared only whole catalogs, on the assumption that DDL is rare. A migration is hundreds of statements, and each one decoded and parsed
  every object again. Objects are now cached by their own hashes, which is the difference between 4.6 and 1.4 ms above.
- That change at first gained nothing in a running cell, and the profile still showed the parser. The cache held weak references, and the engine closes a
  connection after DDL, so the previous catalog was freed before the next statement needed it. Keeping the last eight alive took the compute node's CPU
  per `CREATE TABLE` at 300 tables from 16.5 to 12.9 ms (development build, one run each). Most of the rest is SQLite parsing its own schema on the new
  connection.
- `ALTER SEQUENCE` first copied the position to a new state, as PostgreSQL does, so that a rollback would undo it. PostgreSQL also blocks `nextval`
  meanwhile, and we do not: a value that another session took before the commit would have been issued again. Only `RESTART` allocates a new state now.
