# After one start on old snapshots, the current disks counted as rolled back

**Found by** an independent tester (a model) of replication.

**Symptom.** A cell started on snapshots, found the rollback and admitted no client. On its current disks it then refused clients too, although nothing was missing.

**Cause.** The log nodes on the snapshots raised their counters past all witnessed ones, and the compute nodes stored those.

**Fix.** A compute node stores no counter until it has seen a map with which gateways admit clients.

**Open.** The flush proofs of machines that have not rebooted, and the memory of compute nodes that kept running, still have the raised counters. `accept-state` is then needed, and loses nothing.

**Test.** `tests/known_issues/replicas/current_disks_count_as_rolled_back.py`.
