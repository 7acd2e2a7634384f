# The restart after a new address failed its own check

**Found by** the independent tester of applications (a model).

**Symptom.** After a log node was replaced at a new address, `status --wait` failed until the last compute node had restarted, and the procedure says to stop there.

**Cause.** The new node reports the compute nodes that have its old address as impeded, which made the cell `degraded`.

**Fix.** `status` ignores that problem if every compute node that reports the log node as impaired has an old address for it. Those nodes show `has old addresses`, and no zone's loss counts as survivable meanwhile.

**Test.** `is_healthy_if_new_address_explains_why_log_node_impedes_owners` in `crates/control/src/status/summarize/tests.rs`.
