# Two removals left a zone without a compute node

**Found by** the independent tester of operations (a model).

**Symptom.** Two `celldb remove` commands at once, for the two compute nodes of a zone, both succeeded.

**Cause.** Only the command checked the rule, once, before its handoff.

**Fix.** The map refuses to remove the last node of a role in a zone. The refused command undrains its node.

**Test.** `keeps_one_compute_node_per_zone` in `crates/placement/tests/placement.rs`.
