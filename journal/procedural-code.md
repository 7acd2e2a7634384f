# Functions and triggers

## Problem

Payment schemas keep invariants in triggers: `updated_at`, append-only ledgers, audit rows, and journals that must balance at commit. Migration tools wrap DDL in `DO`. Each of these stopped a restore.

## Options

These were compared by design, and not measured.

| Option | Why not |
|---|---|
| SQLite's triggers | They bypass row locks, checks and foreign keys, which run in Rust, and they have no variables or control flow |
| Recognize a few common bodies | Any other spelling of the same trigger would fail |
| SQLite savepoints for `EXCEPTION` | The connection has no journal, so it cannot roll back in the middle of a statement |

## Choice

An interpreter in which each statement of a body is an ordinary plan. Locks, constraints and replication need no second path. A block with a handler keeps an undo log of its row changes.

PostgreSQL hides a function's writes from the statement that calls it. A SQLite cursor has no such snapshot. So each call records the tables that it reads and writes, and the statement fails with 0A000 where the two systems could see different rows. `AFTER` triggers run when the statement's cursors are closed, and need no check.

The answers in `tests/conformance/definition/functions_and_triggers.sql` are recorded from PostgreSQL 15.

## Differences that were found later

Each was shown by running the same statements on PostgreSQL 18, or by a test with two sessions.

| Difference | Wrong assumption | Now |
|---|---|---|
| An `AFTER` trigger saw cascades of later rows, and statement triggers fired too late or too rarely | That foreign keys finish before any trigger. In PostgreSQL they are triggers in the same queue, ordered by name | Each trigger event records how many key events precede it |
| `MERGE` failed on a key that an earlier row frees, and numbered rows in another order | That its clauses can run one after the other | Adjacent rows with the same clause form a batch. A `MERGE` with no trigger and at most one clause that affects keys keeps one batch per clause |
| After `pg_advisory_xact_lock`, a function read the snapshot from before the wait | That a statement needs one snapshot | The statement runs again while it keeps the lock |
| A handler kept the locks of its block | That holding longer is harmless. `NOWAIT` and `SKIP LOCKED` show it | They are released. The block's writes also leave the record from which `READ COMMITTED` rebases, which would otherwise copy the restored rows over newer ones |
| A statement that ran again sent its notices twice | | Only the final run sends them |
| Variables, views and `CREATE TABLE AS` lost a domain's checks | That only table columns need to know their domain | Every expression carries the OID of its domain or row type beside the base type |

A domain could have been a variant of `Type`. Every operator, cast, codec and index would then have had to remove it. As an annotation it is dropped by default, which is what PostgreSQL does for all but a few constructs.

The most productive probe was a function that logs its own calls, placed in every clause of a statement. It showed that a volatile function missed the write of a preceding `WITH` query, that an index search computed a volatile key once, and that `OFFSET` skipped calls. Random schedules of three sessions with triggers, handlers, savepoints and `MERGE` found no further difference: at `READ COMMITTED` each step was compared with PostgreSQL's (8 schedules of 500 steps), and at the default level the committed transactions were run again on PostgreSQL in commit order (1,098 transactions).
