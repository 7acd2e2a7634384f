# A slot function waited for ever after a partition had healed

**Found by** the `features` suite of the independent check, once in 15 runs.

**Symptom.** A poll of `pg_logical_slot_get_binary_changes` that began as a zone returned never ended. Its open transaction then postponed a move of the database and the handoff of its group for as long as the run lasted.

**Cause.** To learn whether a detached stream has the slot, the statement calls every gateway and waits for the answers. So do `pg_stat_activity` and signals. The calls of a closed link failed at its next tick. But a gateway that starts a new generation of its link, as it can after a partition, replaces the old one in the table, which then gets no more ticks. The statement itself kept that link alive.

**Fix.** A link's calls fail when it leaves the table, by replacement or by eviction.

**Test.** `call_fails_when_a_new_generation_replaces_its_link` in `crates/session/src/link.rs`. An independent tester (a model) then reproduced the hang with real processes: after 12 drops and resets between one gateway and the owner, 10 of 18 polling clients never returned. With the fix, none hung in 61 such faults.

**Not tested.** A gateway whose call fails is left out of that one answer, as it always was after a closed link. A detached session or stream can then be missing from it.
