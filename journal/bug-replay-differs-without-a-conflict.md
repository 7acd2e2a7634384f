# Three errors without any conflict

**Found by** the independent testers of test suites and of the core (models).

**Symptom.** `COMMIT` got 40001 after a query whose rows could not be sent, and XX000 after `ROLLBACK TO` had undone an
`ADD COLUMN`. A report got 40001 for reading a sequence that had been restarted since its snapshot.

**Cause.** A replay has no client, so it did not repeat the error of sending. A cached SQLite statement reports its
old columns until it runs. The header forgot a sequence's state at the commit that replaced it.

**Fix.** The run records the row at which sending failed. The statement runs before its columns are read. The
header keeps the last positions of 4,000 retired sequences in memory.

**Tests.** `a_replay_fails_where_the_rows_of_its_statement_could_not_be_sent`, "A rollback to a savepoint undoes a new
column ..." in `interleavings/table_locks.txt`, and
`report_reads_a_sequence_that_has_been_restarted_since_its_snapshot`.
