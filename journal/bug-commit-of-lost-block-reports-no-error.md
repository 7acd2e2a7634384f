# `COMMIT` reported no error for a transaction that a failover had ended

**Found by** the independent tester of clients (a model).

**Symptom.** 15 kills of the owner lost 22 of 2,957 payments that psycopg or JDBC (`autosave=always`) had confirmed.
`ROLLBACK TO SAVEPOINT` got 40001, which both drivers suppress. `COMMIT` then returned the tag `ROLLBACK` and no error.

**Cause.** Every failed block answered `COMMIT` as in PostgreSQL, where a rollback to an existing savepoint does not fail.

**Fix.** `COMMIT` of a failed block fails and ends the block if that is lost (40001), if its last rollback to a
savepoint has failed, or if a limit has failed it after a savepoint. In a lost block, the three savepoint
statements succeed and the block stays lost, like a transaction that PostgreSQL has marked for a serialization failure.
An exhausted memory quota refuses neither `ROLLBACK TO SAVEPOINT` nor `RELEASE`.

**Cost.** A block that had failed for an ordinary error before a failover or a handoff also gets 40001 for `COMMIT`,
instead of the tag `ROLLBACK`. The state that the gateway saves does not tell the two kinds of failure apart.

**Failed attempts.** An error for `COMMIT` alone was not enough: after a failed `ROLLBACK TO SAVEPOINT`,
`psycopg.Rollback` reaches the outer block, which sends `ROLLBACK` and ends without an exception.
With an error for `SAVEPOINT`, JDBC's `autosave` could not roll back, because it sends one before `ROLLBACK`.
Saving only a block that a failover had failed as an open one kept them apart without a change of
the protocol. After a second failover, its statements got 40001 instead of 25P02, which the fault tests found.

**Tests.** `commit_reports_a_lost_transaction_after_statements_whose_errors_drivers_ignore`,
`an_exhausted_quota_allows_a_rollback_to_a_savepoint_and_fails_a_commit_without_one` and
`commit_rolls_back_an_ordinary_failed_block_without_an_error`. Four older tests expected the previous answers in a lost
block. They now expect 40001 for `COMMIT` and for the statement after the rollback to a savepoint.
