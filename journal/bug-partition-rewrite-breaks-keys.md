# Rewriting one partition broke its parent's keys

**Found by** an independent tester (a model).

**Symptom.** `ALTER TABLE partition ALTER ... TYPE ... USING` to the same type left rows outside the bound, duplicates and orphans. `CREATE OR REPLACE TRIGGER` replaced an inherited trigger.

**Cause.** Inherited definitions were compared only after the statement, and this one changed none.

**Fix.** Both are refused first, with PostgreSQL's codes. An `ALTER TABLE` of the parent now applies each phase to all partitions before the next.

**Test.** The section `partition_keeps_inherited_definitions` of `tests/conformance/definition/opened_tables.sql`.
