# A cursor skipped the rows of a failed `FETCH`

**Found by** the independent tester of clients (a model).

**Symptom.** After a cancelled `FETCH`, the next one succeeded, and the client got 2,498,678 of 3,000,000 rows.

**Cause.** An error left the portal open behind the rows that the client discards.

**Fix.** A fetch takes the rows out of the portal, and puts them back only if it succeeds. The portal is then failed, and gives 55000 as in PostgreSQL.

**Test.** `a_cursor_cannot_continue_after_a_failed_fetch` in `crates/session/tests/simulated_cell/protocol.rs`.
