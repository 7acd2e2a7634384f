# A row that a cursor had locked was overwritten

**Found by** an independent tester (a model).

**Symptom.** A `FOR UPDATE` cursor over a partitioned table fetched in a savepoint that was rolled back, and then fetched again. A large update changed that row without waiting, and was then lost.

**Cause.** The scan locked a leaf once. The rollback released that lock, so the update could pin the leaf, which ignores row locks.

**Fix.** Each row lock in a partition first makes sure of the leaf's lock.

**Rejected.** Locking all leaves at `DECLARE` would delay loads and DDL on partitions that the cursor never reads.

**Test.** `a_cursor_locks_its_partition_again_after_a_rollback_to_a_savepoint`.
