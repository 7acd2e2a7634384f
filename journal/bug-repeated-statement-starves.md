# Statements starved beside queues that never emptied

**Found by** the independent tester of locks (a model).

**Symptom.** Beside four updaters of one row, `ON CONFLICT DO NOTHING` on its key got 40001 after 11 to 24 s, also at
`READ COMMITTED`. So did a statement whose exception handlers released two such rows. `ALTER TABLE` never ended beside
writers and transactions with temporary tables.

**Cause.** Each attempt gave up one lock before it had the next: a key probe is released at its grant, a handler releases
its rows, and DDL does not hold the maintenance lock while it waits for a table. The next attempt queued again.

**Fix.** After three attempts without progress, or one of DDL, such a lock stays held as an *optional* one. PostgreSQL
would not hold it, so a deadlock revokes it instead of failing a transaction.

The session-level advisory locks that a writing statement takes and releases are kept in the same way.

**Tests.** `fairness` in the engine's `transactions` suite.
