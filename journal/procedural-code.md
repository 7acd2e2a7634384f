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
