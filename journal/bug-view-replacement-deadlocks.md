# Replacing a view deadlocked with unrelated DDL

**Found by** an independent tester of schema changes (a model).

**Symptom.** `pg_restore --jobs` got 40P01 for `CREATE OR REPLACE VIEW`.

**Cause.** DDL that finds the maintenance lock taken releases its table locks and waits. It kept its shared lock on the database, which the holder needs exclusively to replace a view.

**Fix.** It releases that lock too, unless its transaction has already written.

**Test.** `ddl_that_waits_for_other_ddl_does_not_block_the_replacement_of_a_view`.
