# `accept-state` cleared a rollback without a new incarnation

**Found by** an independent tester (a model), in three runs of three.

**Symptom.** Two zones started from snapshots, the third was unreachable, and the store took 0.5 s per request. The cell stopped while the command ran. The command succeeded without excluding a node, so the third zone's log nodes were admitted later with the lost commits, and `status` reported the rollback again.

**Cause.** The command decided from its first status whether the cell needed a new incarnation. It then waited 4 s for the absent nodes, and its `AcceptState` cleared whatever rollback the map had by then.

**Fix.** The map's owner rejects `AcceptState` while the cell refuses clients, unless an operator has given its process a new incarnation. It checks the map that the change would apply to, so no timing gets past it. A command that finds the cell stopped after its first status starts again by itself. If the cell stops between the command's last read and `AcceptState`, the command fails and asks for another run.

**Rejected.** A check in the command alone leaves that last interval open. An expected rollback in `AcceptState` would change the wire format.

**Cost.** No format changes. An owner of an earlier release does not reject, so during an upgrade only the command's check applies.

**Test.** `stopped_cell_rejects_acceptance_without_a_new_incarnation` covers the owner's check. Only the tester's script has exercised the command's second attempt.

`former_member_keeps_its_fork_until_an_operator_accepts_the_rollback` sent `AcceptState` to a stopped cell without a new incarnation, which is this bug. It now takes that step first, and also asserts that the step keeps the fork.
