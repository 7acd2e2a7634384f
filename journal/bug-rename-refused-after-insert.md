# A rename after an insert failed with 55006

**Found by** the independent tester of applications (a model).

**Symptom.** With a deferred foreign key, `RENAME COLUMN` and `RENAME CONSTRAINT` failed in a transaction that had inserted a row, as Django's migrations do.

**Cause.** Renames passed the test for pending checks that PostgreSQL applies only to other forms of `ALTER TABLE`.

**Fix.** They skip it. Pending checks refer to ids, so they are unaffected.

**Test.** `tests/conformance/definition/foreign_keys.sql`.
