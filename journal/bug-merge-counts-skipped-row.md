# `MERGE` counted a row that a trigger had skipped

**Found by** an independent tester (a model), as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** Two source rows matched one target row, a `BEFORE` trigger returned null for the first, and `MERGE` failed with 21000. PostgreSQL applies the second.

**Cause.** The matches were counted before any clause ran.

**Fix.** With a `BEFORE` row trigger for an update or a deletion, each repeated match runs by itself, and fails only if an earlier one has changed the row.

**Test.** `merge_does_not_count_a_row_that_a_trigger_has_skipped`.
