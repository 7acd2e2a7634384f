# `drain` never ended beside long transactions

**Found by** the independent tester of operations (a model).

**Symptom.** With overlapping transactions of 30 s in eight groups of a node, `celldb drain` moved no group in 120 s.

**Cause.** A group's failures, and with them the start of its grace period, were forgotten once its retry was 24 s overdue. Groups wait for their transactions one at a time, for up to 10 s each, so with several of them every entry expired before its turn.

**Fix.** A group keeps its failures while its handoff is due, and groups whose grace period is over go first. One grace period of 24 s for the whole node would abort transactions in groups that never had their turn to wait, so such a group gets 60 s.

**Test.** `forces_every_handoff_of_drained_node_whose_groups_are_never_idle` in `crates/compute/src/handoff.rs`.
