# Valid writes stopped a live import for good

**Found by** an independent tester of connectors (a model).

**Symptom.** Every run failed on the same change: an exchange of deferrable unique values, a `TRUNCATE` that cascades to a partitioned table, an update by a `regclass` key, or an update of a table that was truncated during the first copy. A member of the owning role failed on the privileges of the cutover's own schema.

**Cause.** The follower applied one row per statement, committed every 500, and expected the first copy to have every row. The privilege check listed the import's objects.

**Fix.** A transaction that writes a table with a deferrable key is applied whole, with deferred checks. Truncations cascade, and keys are cast to their types. A change from before the end of the first copy may match no row, since the verification follows. The import's schema is excluded.

**Rejected.** Skipping deferrable checks in the replica role, as PostgreSQL does, would let any replication tool store duplicates.

**Test.** `check_valid_writes_do_not_stop_import` and `check_member_of_owning_role_cuts_over` in `tests/migration/check_live_import.py`.

**A bug of the fix,** found by an independent tester of upgrades (a model). `TRUNCATE` refused a table whose checks the follower had deferred, and the cast of a key ran its domain's `NOT VALID` check. The truncated tables' keys are now checked first, and keys are cast to the base type.
