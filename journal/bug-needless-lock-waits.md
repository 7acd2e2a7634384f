# Transactions waited, or deadlocked, where PostgreSQL has no conflict

**Found by** the independent tester of transactions (a model).

**Symptom.** The documented copy of a large table deadlocked with any writer. A migration waited for an update that a
savepoint had undone, and a `COMMIT` for a row whose update a handler had undone. A validation with a
function stopped the writers.

**Cause.** A writer took the table lock before it waited for the pages. Page locks lasted until the end. A replay
took every lock again. A function might advance the snapshot under the running scan.

**Fix.**
- A writer first waits for the pages.
- `ROLLBACK TO` releases the pages of tables that no earlier statement has written. A handler does not,
  because its undo changes pages too.
- If a handler has released locks, the replay does not wait for a row. Should that work not be undone
  again, it starts over and waits.
- A validation and its functions read one snapshot. If a function writes, the tables are locked and must
  be unchanged.

**Failed attempt.** The DDL's own lock after the scan first counted as such a write, so every validation beside
a writer was retried.

**Tests.** `interleavings/table_locks.txt`, and `database_lock` in the engine's `transactions` suite.
