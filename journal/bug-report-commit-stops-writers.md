# A report's commit stopped all writers

**Found by** the independent tester of applications (a model).

**Symptom.** A transaction read an unchanged table for 10 s and inserted one row. Its `COMMIT` took 25 to 43 s, and
every payment waited for the last replay.

**Cause.** A rebase ran every statement again, and the fifth attempt held the commit lock without a bound.

**Fix.** The engine remembers the last commit that wrote each table. A replay skips a statement that has only
read, if neither another commit nor an earlier step has written its tables. A commit that has waited 5 s for
a serializable holder revokes the commit lock, and the holder gets 40001.

That broke the promise that a transaction which locks what it reads never fails to serialize. Its commit lock is therefore
not revocable, and the bound on its work applies only to functions. It can stop the database's commits for one replay.
Pinning it instead would stop fewer writers, but would deadlock with those that wait for its rows.

**Cost.** Any other interactive transaction whose replay takes over 5 s cannot commit on a busy database at the
default level. An autocommit one is retried under the database lock, and stops the writers for one run.

**Tests.** `commit_does_not_repeat_a_query_whose_tables_are_unchanged`, `slow_replay_loses_the_commit_lock`,
`slow_replay_that_locks_its_reads_keeps_the_commit_lock`, `replay_that_locks_its_reads_may_do_more_work_than_its_first_run`.
