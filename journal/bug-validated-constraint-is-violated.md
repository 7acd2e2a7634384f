# A validated constraint did not hold

**Found by** the independent tester of transactions (a model).

**Symptom.** `ALTER DOMAIN ... ADD CHECK` waited for a writer that had inserted a violating value, and succeeded.
A `READ COMMITTED` transaction committed an orphan under a deferred key that was validated meanwhile.

**Cause.** The domain was validated on a snapshot before the writers were excluded. A deferred check of a
`NOT VALID` key is dropped if no tracked row has its value, but tracking stops once the key is valid.

**Fix.** The domain locks the database first, and that lock advances the snapshot. Only `VALIDATE CONSTRAINT`
counts as a validation that writers cannot invalidate. No check of a valid key is dropped.

**Tests.** "A new check of a domain sees the rows of an open writer" and "A deferred key that is validated
meanwhile ..." in `interleavings/table_locks.txt`.
