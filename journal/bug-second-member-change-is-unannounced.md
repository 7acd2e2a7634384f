# A change of members right after another one ends sessions

**Found by** the independent tester of client histories (a model).

**Symptom.** On a healthy cell, `celldb config apply` ended sessions that held advisory locks with 08006 or 08007. Each error followed a change that began 30 to 150 ms after the previous repair of the group had finished.

**Cause.** A voluntary change started unannounced unless a member reported a timely claim of the current generation. After a repair or a handoff, the owner serves two heartbeats before its claim reaches the map's owner.

**Fix.** Without a timely claim, the change waits until the generation has had none for 3 s. The limit of 90 s runs from the first request, with or without a claim. Demanded repairs are not announced, so they do not wait.

`config apply` and `remove` stop waiting for a step whose generation has ended. Otherwise the group would now hold its requests for a change that the map rejects.

**A failed attempt.** The first version also waited for an owner with a slow claim. Such a node does not reply, so the independent tester of this fix (a model) saw a replacement start after 93 s instead of 3 s.

**Cost.** A voluntary change starts up to 3 s later in a group without a timely owner.

**Slow owners.** A change under a slow claim still ended the group's lock holders, for example while the gateways of two zones were down. A slow node now replies to announcements unless it has a group to hand off, so the change waits for such a claim too. Its handoffs migrate idle holders, as those of a drain do: an owner that was paused for 230 of every 234 ms lost its group and kept its holder, which had got 08006 before. A slow owner of an earlier release delays a replacement by up to 90 s.

**Tests.** `change_waits_for_owner_whose_claim_is_late_after_repair_or_handoff` and `change_starts_after_timeout_without_claim_or_reply` in `celldb-replication`.
