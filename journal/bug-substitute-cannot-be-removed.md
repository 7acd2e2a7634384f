# A log node that had replaced a founder in the cell map could not be removed

**Found by** an independent tester (a model) of replication.

**Symptom.** `celldb remove` refused the node, even after the founder had returned.

**Cause.** It refused every member of the map, and the map removed only absent members.

**Fix.** A drained member leaves the map once the eight others vote and its zone has a healthy candidate. No drained node is added. `remove` refuses only founders, and already waits until the node has no replica.

**Test.** `drained_substitute_returns_its_membership_to_the_founder` in the simulator.
