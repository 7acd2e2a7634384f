# A failed reset gave one client's session to the next

**Found by** an independent tester (a model).

**Symptom.** `DISCARD ALL` got 25006 in a read-only session with a temporary table. The rollback restored the settings, and PgBouncer ignores that error.

**Other causes.** `DISCARD SEQUENCES` was 0A000, which undid the `RESET ALL` before it. Overload or a lock timeout failed a reset with a comment or with `SET SESSION AUTHORIZATION DEFAULT`, which is no cleanup. A later error in a pipeline undid half of `DISCARD ALL`.

**Fix.** Those statements work as in PostgreSQL, and any remaining error of a reset ends the session. The owner recognizes a reset from the parsed statements, so comments and length do not matter.

**Rejected.** Ending the session for every failed transaction with `RESET ALL` would turn an ordinary 23505 of `RESET ALL; INSERT ...` into a lost connection. Doing so for every error of a Parse failed the test of random messages, with a duplicate statement name.

**Tests.** `pool_resets.rs` in `celldb-session`.
