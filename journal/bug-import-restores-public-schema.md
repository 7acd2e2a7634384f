# An import brought back a dropped schema `public`

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** The import of a database without `public` succeeded without a remark. The copy had that schema, so `current_schema()` differed, and a `CREATE TABLE` that fails in the source succeeded.

**Cause.** `pg_dump` writes nothing for a missing `public`, every new database has one, and celldb cannot drop it.

**Fix.** The import names the difference `public_schema`, also for a renamed one, and fails unless it is accepted.

**Test.** Two cases of `DIFFERENCES` in `tests/migration/check_import.py`.
