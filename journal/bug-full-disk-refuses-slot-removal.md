# On a full disk, a stalled slot could not be dropped

**Found by** an independent tester (a model) of clients.

**Symptom.** Advancing or dropping the slot got 53100, so its backlog of up to 4 GiB could not be released.

**Cause.** Only commits that free many pages themselves could use the reserve.

**Fix.** A confirmation, a drop and the trim use the same bounded budget. A trim that fails starts again at the next commit.

**Test.** `full_disk_lets_a_slot_advance_and_be_dropped`.
