# A takeover ended sessions whose temporary table was gone

**Found by** the independent tester of histories (a model).

**Symptom.** A takeover ended an idle session after a rolled-back `CREATE TEMP TABLE`. A transaction that created, read and dropped a temporary table got 08007 if its reply was lost, although its receipt was stored.

**Cause.** The session cleared `has_temporary_objects` only after it had encoded the receipt, and not at a rollback or a rollback to a savepoint.

**Fix.** The receipt of a transaction that drops the last temporary object records that, unless the session has advisory locks or channels. A rollback clears the flag if the session had no temporary object before the transaction. A savepoint records whether there were any. The gateway learns of a session's first temporary object only at its commit, from the reply or the receipt, so a takeover before that fails only the block.

**Test.** `a_takeover_ends_a_session_only_if_its_temporary_table_still_exists` in `crates/session/tests/simulated_cell/session_state.rs`. It also checks that a session whose `DROP` was rolled back does end. `a_takeover_fails_only_the_block_that_has_created_the_first_temporary_table` and `the_receipt_of_a_commit_records_the_first_temporary_table` cover open blocks.
