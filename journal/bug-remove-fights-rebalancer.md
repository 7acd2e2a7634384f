# `remove` of a log node never ended

**Found by** the independent tester of operations (a model).

**Symptom.** With its neighbours over 75% full, the replicas of a live node moved off it and back for as long as the command ran.

**Cause.** The map did not record the removal, so the rebalancer saw the emptiest node of the zone. The command's loop had no bound.

**Fix.** The command marks the node as drained, a flag that only compute nodes had used. Rebalancing never chooses such a node, and a repair only as the last one of its zone. The map refuses the mark if the measured pages would not fit. The loop ends after 12 rounds per group, and a failed command takes its mark back.

**Test.** `removal_of_live_node_ends_beside_automatic_rebalancing_or_is_refused` in `crates/placement/tests/growth.rs`.
