# A change of members right after another one ends sessions

**Found by** the independent tester of client histories (a model).

**Symptom.** On a healthy cell, `celldb config apply` ended sessions that held advisory locks with 08006 or 08007. Each error followed a change that began 30 to 150 ms after the previous repair of the group had finished.

**Cause.** A voluntary change started unannounced unless a member reported a timely claim of the current generation. After a repair or a handoff, the owner serves two heartbeats before its claim reaches the map's owner. An owner with a slow claim serves too.

**Fix.** A slow claim counts. Without a claim, the change waits until the generation has had none for 3 s. The limit of 90 s runs from the first request, with or without a claim. Demanded repairs are not announced, so they do not wait.

`config apply` and `remove` stop waiting for a step whose generation has ended. Otherwise the group would now hold its requests for a change that the map rejects.

**Cost.** A voluntary change starts up to 3 s later in a group without an owner, and up to 90 s later in one with a slow claim.

**Tests.** `change_waits_for_owner_whose_claim_is_late_after_repair_or_handoff`, `change_waits_for_slow_owner` and `change_starts_after_timeout_without_claim_or_reply` in `celldb-replication`.
