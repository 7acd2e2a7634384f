# Two old disks made a cold start serve a shorter history

**Found by** an audit of the journal, and confirmed by the independent tester of failover (both models).

**How it showed.** Zone c and one more log node were down while writes continued. After a power loss, the two running log nodes of zone b started from snapshots of that time, and zone a started 20 s late. A counter read 19 after 102 had been acknowledged. That is past the fault budget, where the cell must stop.

**Cause.** Only log nodes stored each other's disk counters, and all that started were either rolled back or had been down. To them, this is a power loss at the time of the snapshots with zone a lost, after which the cell must start.

**Fix.** Compute nodes store the counters too, and report them before they have joined the cell. A disk that a compute node knows to be old does not count while a member is absent. With every member present it does, since nothing is left to wait for, and restoring a whole cell from snapshots must keep working. A compute node then takes over the lower counters.

**What remains.** If the compute nodes that ran meanwhile are absent, empty or rolled back too, every byte that the starting nodes have equals that of the legal history above. No rule can then both start and refuse. A rollback by less than a second escapes the compute nodes.

**Cost.** One small file write per second on each compute node of a busy cell. A cell that is restored from snapshots and lacks a zone starts only after `disk-clocks` has been removed.

**Test.** `cold_starts::compute_node_exposes_two_old_disks_while_the_current_ones_are_late`.
