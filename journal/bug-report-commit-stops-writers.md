# A report's commit stopped all writers

**Found by** the independent tester of applications (a model).

**Symptom.** A transaction read an unchanged table for 10 s and inserted one row. Its `COMMIT` took 25 to 43 s, and
every payment waited for the last replay.

**Cause.** A rebase ran every statement again, and the fifth attempt held the commit lock without a bound.

**Fix.** The engine remembers the last commit that wrote each table. A replay skips a statement that has only
read, if neither another commit nor an earlier step has written its tables. A commit that has waited 5 s for
a serializable holder revokes the commit lock, and the holder gets 40001.

**Cost.** An interactive transaction whose replay takes over 5 s cannot commit on a busy database at the
default level. An autocommit one is retried under the database lock, and stops the writers for one run.

**Tests.** `commit_does_not_repeat_a_query_whose_tables_are_unchanged`, `slow_replay_loses_the_commit_lock`.
