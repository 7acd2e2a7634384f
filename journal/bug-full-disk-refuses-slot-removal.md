# On a full disk, a stalled slot could not be dropped

**Found by** an independent tester (a model) of clients.

**Symptom.** Advancing or dropping the slot got 53100, so its backlog of up to 4 GiB could not be released.

**Cause.** Only commits that free many pages themselves could use the reserve.

**Fix.** A confirmation, a drop and the trim use the same bounded budget. A trim that fails starts again at the next commit.

**Test.** `full_disk_lets_a_slot_advance_and_be_dropped`.

**Regression.** Another independent tester (a model) let a consumer catch up with 550 MB on such a disk. The trim used the group's whole budget, so `DROP TABLE` and the drop of the slot got 53100. The trim and the zeroing of free pages still stop at 8 MiB, and a client's commit may now continue to 10 MiB. Halving the trim's share would not help, since the zeroing that follows it uses the rest. `truncation_refills_the_budget_for_freeing_commits` shows it.
