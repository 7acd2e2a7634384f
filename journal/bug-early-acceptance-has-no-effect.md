# An early `accept-state` reported success, and the cell then refused clients

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A cell started from snapshots, and a database had left it since. The command ran at once and succeeded. The cell then found its rollback and refused every client until a second run.

**Cause.** The command waited for the cell map, but not for its comparison with the archive. The duplicate name gave it something to accept.

**Fix.** It waits for the verified map, as gateways do. If the cell has neither that nor a decision to make after 12 s, as without compute nodes, the command fails and says so.

**Rejected.** If the acceptance also covered a rollback that is found later, the cell would keep its incarnation, and absent log nodes could return with the lost commits.

**What remains.** Gateways wait only 3 s for the archive. If a slower one shows the rollback after the command, it must run again, and `status` says so.

**Test.** `acceptance_does_not_succeed_before_the_comparison_with_the_archive`.
