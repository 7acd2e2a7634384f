# Concurrent transactions on an engine with one writer

## Problem

SQLite has one writer per database. Half of the sale's payments are interactive, so a write lock held
from the first statement to `COMMIT` spans five client round trips. It also spans every page fetch.

## Options

`cargo bench -p celldb-engine -- contention` runs 64 closed-loop clients on one database for 4 s, on
an in-memory log. Each waits 1 ms after a statement, which the timer rounds to about 2 ms. The figures
are payments per second in two runs, on a 32-core AMD EPYC guest with a load average above 100.

| Workload | Database lock | Row locks, READ COMMITTED | Row locks and blind updates (default) |
|---|---|---|---|
| Every payment credits one merchant | 99, 92 | 488, 476 | 3,732, 4,056 |
| The same, and one client waits 300 ms per statement | 26, 26 | 362, 353 | 3,539, 3,583 |
| Every payment locks and debits one payer | 99, 98 | 99, 99 | 98, 98 |

Row locks alone gain 5x: the merchant is locked for one round trip instead of five. Blind updates
gain 8x more. Where all transactions lock one row first, nothing gains and nothing loses. With the
slow client, the others' p99 was 2.1 s under the database lock and 31 to 32 ms by default.

The price is a replay of each overtaken transaction, about twice the engine's CPU for it. A pipelined
payment on cached pages does not yield, so it is not overtaken. The database lock remains as
`TransactionOptions::is_exclusive`, for DDL, bulk loads and the server's own retries.

## Decisions, from counterexamples

**There is no commit lock.** The node is one thread, so "if my snapshot is the head, append" is atomic.
A replay that misses a page can be overtaken and starts again. After four attempts the transaction
queues for the database lock, which stops new writers and so bounds the number of further attempts.

**Statement replay cannot implement READ COMMITTED.** `UPDATE ... WHERE status = 'new'` matches other
rows on a newer snapshot, and that level may not answer 40001. Those transactions copy row images
instead. SQLite's session extension would do this, but its Rust bindings need libclang, so the update
hook supplies rowids and the rows are read back. Rowids of uncommitted inserts collide between
transactions, so such rows take no row lock and are identified by their order of insertion.

**"The client never sees the value" is not enough to make an update blind.** Under
`CHECK (balance >= 0)` the sale's debit returns only `UPDATE 1`, yet two debits can each pass on their
snapshots. An update is blind only if other blind updates cannot make it fail.

**pgbench reads the row that it has just updated blindly.** Two clients on one account would both read,
and one would get 40001. So a query upgrades the transaction's blind locks. Waiting for the other
holders would deadlock two upgraders; the first upgrader revokes their locks instead, and they wait
at their own query or commit. Taking blind locks only at commit was rejected: it changes the order
of locks, so applications that lock in a fixed order would deadlock.

**A rebase before every locking statement is quadratic on a busy database.** The engine remembers
which locks recent commits held, and rebases only when a new lock conflicts with one of them. This
must include `KEY SHARE`: otherwise a `DELETE` of a parent on an old snapshot misses a new child.

**Escalation does not wait.** Two bulk loads that each waited for the database lock would deadlock.
Each queues for it and continues with row locks.

## Evidence

`random_transactions_equal_their_serial_execution` runs 16 clients on an 8-page cache, and compares
every result with a serial run in commit order. It and the two other random tests passed on 300 further
seeds. Removing each of these rules in turn failed at least one test: replay of failed statements,
replay of rolled-back statements, the head check, the rerun after a stale lock, the wait for a
revoked lock, sequence reservations, `min_lsn`, discarding an overtaken fetch, fetching a page that
is overwritten unread, and dropping SQLite's cache. Without pinning, the tests hang.

That exercise found a weak test. The one meant for SQLite's stale cache passed without the rule,
because reads bypass that cache. It now writes.
