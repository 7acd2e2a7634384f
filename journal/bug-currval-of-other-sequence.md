# `currval` returned the value of a rolled-back sequence

**Found by** the independent tester of the core (a model).

**Symptom.** After a session had rolled back `CREATE SEQUENCE` and `nextval`, its `currval` of another session's new sequence returned the old value instead of 55000.

**Cause.** A rollback frees catalog ids, and a new sequence cleared the value of its id only in the session that created it.

**Fix.** It clears the value in every session of the database, which covers rollbacks of transactions and of savepoints alike.

**Test.** `a_rolled_back_sequence_leaves_no_value_for_its_successor` in `crates/engine/tests/transactions/functions.rs`.
