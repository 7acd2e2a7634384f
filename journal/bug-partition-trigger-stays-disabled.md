# `ENABLE TRIGGER` on a parent left a partition's trigger off

**Found by** an independent tester (a model).

**Symptom.** A trigger that had been disabled on one partition stayed so, and a comment on the parent's trigger enabled it. `SET CONSTRAINTS` missed the copies of a unique key, and `ON COMMIT` actions mixed up parents and partitions.

**Cause.** Partitions received only what differed in the parent's catalog entry, and then all of it.

**Fix.** `ENABLE`, `DISABLE`, `OR REPLACE` and `SET CONSTRAINTS` apply to the copies explicitly. Other changes keep a copy's state. Each table has its own commit action.

**Test.** The sections `partition_keeps_inherited_definitions` and `tables_in_use` of `tests/conformance/definition/opened_tables.sql`.
