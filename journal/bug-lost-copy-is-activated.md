# A move finished although a rollback had lost its copy

**Found by** reading.

**Symptom.** The destination is rolled back to before the copy existed, between `MovedTo` and the activation, and `accept-state` runs. The activation then succeeded without effect, so `db move` printed a URL, and control freed the name of a database that no cell had.

**Cause.** A repeated activation succeeds for a copy that has been deleted since. The ids that a cell skips after a rollback count as deleted too.

**Fix.** A skip advances the last id by a million per second, so an id that far behind is not taken for a deleted one. The move then stalls with an alert until `db move --cancel`, as after the loss of the destination's disks.

**Rejected.** Demanding a tombstone would stall the move whenever a client deletes the database before the source has finished.

**Test.** `activates_deleted_copy_again_but_not_one_that_a_rollback_has_lost`.
