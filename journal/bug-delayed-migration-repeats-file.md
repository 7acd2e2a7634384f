# A delayed `db migrate` repeated a file after later ones

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Of two runs, the slower one ran `DROP INDEX CONCURRENTLY IF EXISTS` after the other had created the replacement. Both exited with 0, and the unique index was gone.

**Cause.** A non-transactional file ran on the strength of a history that had been read earlier. Its record, whose key excludes other runs, follows it.

**Fix.** The session takes an advisory lock, reads the history again, and keeps the lock until the file is recorded. A takeover ends the session with its lock, so no statement runs without it.

**Rejected.** Locking for the whole run would make a paused run block transactional files too, which their records already serialize.

**Test.** `fleet_migrations::delayed_run_does_not_repeat_non_transactional_file`, in `crates/celldb/tests/operations`.
