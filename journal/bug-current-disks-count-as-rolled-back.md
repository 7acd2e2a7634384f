# After one start on old snapshots, the current disks counted as rolled back

**Found by** an independent tester (a model) of replication.

**Symptom.** A cell started on snapshots, found the rollback and admitted no client. On its current disks it then refused clients too, although nothing was missing.

**Cause.** The log nodes on the snapshots raised their counters past all witnessed ones, and the compute nodes stored those.

**Fix.** A compute node stores no counter until it has seen a map with which gateways admit clients.

**Without a reboot,** the flush proofs had the raised counters too. A log node now keeps the counter of its previous proof until it has seen such a map.

**Open.** A compute node that keeps running has the raised counters and the map with the rollback in memory. To it, the current disks are a rollback, so it must be stopped with the other nodes. Otherwise `accept-state` is needed, and loses nothing.

A fix was examined, and not built. The log nodes could hide their raised counters from compute nodes, and every running process could drop a map with a rollback once a quorum has an older version. But by reading, running gateways still have the map from before the snapshots, so the old disks may commit until the rollback is recorded. The current disks then do lack commits, and only the counters that would be hidden show that.

**Test.** `tests/known_issues/replicas/current_disks_count_as_rolled_back.py`.
