# Import, and the settings of a database

## Problem

The documented import was `pg_dump | psql`. It exited 0 when `pg_dump` failed, and a late refusal left rows without their unique keys. Even a complete load changed answers, because a dump has neither the time zone, the default isolation level nor the locale: a unique index on `lower(email)` accepted `josé` beside `JOSÉ`. No option below was timed; all were decided on correctness.

## Where settings live

- **In the cell map.** A login would need no read, but moves, restores and exports would each have to carry them, and `ALTER DATABASE` could not roll back.
- **In the catalog** (chosen). They are pages like any other, and the catalog's hash, which keys shared plans, covers the case mapping. The cost is that a login reads the catalog and waits for one confirmation round.

Reading them again after a takeover would change the time zone of an open session. The owner therefore reads them once, and the gateway saves them with the session.

## Case mapping

- **Rust's `to_lowercase`** follows the toolchain's Unicode version, so a compiler upgrade could change the keys of an index. It also maps `ß` to `SS`, unlike glibc.
- **The C library** differs between the machines of one cell.
- **Tables printed by PostgreSQL 15 on glibc 2.36** (chosen): 67 kB, pinned by a hash.

A regular expression's automaton is limited to 256 KiB, and a counted repetition copies its class. Classes are therefore cut to the blocks of 1,024 code points that the searched text uses. ASCII text gets the same automaton as before.

Expressions do not track collations. `lower(name COLLATE "C")` would therefore be wrong under Unicode case mapping, and is refused.

## Import

- **One transaction into an existing database** is atomic, but cannot verify what was committed, and a kill leaves an empty database with the final name.
- **A staged database** (chosen), as for a restore, has neither problem.
- **Rows from `pg_dump`** would need a second scan of the source for generated columns. One `COPY (SELECT ...)` per table feeds both the load and the checksum.
- **A Rust client for the source** would interpret `sslmode` and `~/.pgpass` differently from `pg_dump`. One `psql` process holds the snapshot and sends the rows instead.

Tables are locked before the snapshot is taken. A table that is rewritten in between looks empty, and the checksum would agree with that.
