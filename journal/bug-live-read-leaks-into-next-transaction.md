# A plain cursor lost its connection because of the previous transaction

**Found by** an independent tester of the fixes (a model).

**Symptom.** After a failover, `close` of a pg-cursor that only read got a FATAL 40001, if the session's previous statement
was an autocommit `SELECT nextval(...)` or took an advisory lock.

**Cause.** The engine flags a read of a sequence or an advisory lock. The session moved that flag to the output gate when it
sent the reply, after the transaction had ended, so the gate attributed it to the next transaction.

**Fix.** `Output::finish_transaction` moves the flag first, at a commit and at a rollback. The reply still waits for a quorum
round, because only a confirmation clears `needs_round`.

**Test.** `a_lost_query_succeeds_after_a_live_read_of_an_earlier_transaction` in `celldb-session`.
