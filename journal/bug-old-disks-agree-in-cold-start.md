# Two old disks made a cold start serve a shorter history

**Found by** an audit of the journal, and confirmed by the independent tester of failover (both models).

**How it showed.** Zone c and one more log node were down while writes continued. After a power loss, the two running log nodes of zone b started from snapshots of that time, and zone a started 20 s late. A counter read 19 after 102 had been acknowledged. That is past the fault budget, where the cell must stop.

**Cause.** Only log nodes stored each other's disk counters, and all that started were either rolled back or had been down. To them, this is a power loss at the time of the snapshots with zone a lost, after which the cell must start.

**Fix.** Compute nodes store the counters too, and report them before they have joined the cell. A disk that a compute node knows to be old does not count while a member is absent. With every member present it does, since nothing is left to wait for, and restoring a whole cell from snapshots must keep working.

**The first fix assumed that every log node is a member of the map.** The independent tester of histories (a model) repeated the case with seven log nodes per zone, and lost 73 to 80 acknowledged writes in three of three runs. After a restore, a compute node took over the lower counter of any log node that had read the map. But a node that is no member reads the map without a recovery, so its first heartbeat erased the evidence.

- A compute node now never lowers a counter. A log node raises its own to the reported value, except for the groups that it has yet to recover. Lowering the entries of recovered groups would have worked too, but forgets the abandoned timeline, whose snapshots would then look current.
- The log nodes' evidence had the same gap. It travelled only in the replies of a recovery, so six rolled-back members of a group served their old log although all members of the map knew better. The reply to the quorum read of the map now carries the counters, and no group recovers before that reply. Snapshots of a large cell must therefore be as simultaneous as those of a small one.

**What remains.** If the compute nodes that ran meanwhile are absent, empty or rolled back too, every byte that the starting nodes have equals that of the legal history above. No rule can then both start and refuse. A rollback by less than a second escapes the compute nodes. An absent or empty compute node is observable, however, and [now makes the cold start wait](rollback-evidence.md).

**Cost.** One small file write per second on each compute node of a busy cell. A cell that is restored from snapshots and lacks a zone starts only after `celldb accept-state`.

**Tests.** In `cold_starts`: `compute_node_exposes_two_old_disks_while_the_current_ones_are_late`, `compute_node_exposes_old_disks_of_nodes_that_are_no_map_members`, `map_members_expose_old_disks_of_a_group_that_they_are_not_in` and `cell_that_was_restored_from_snapshots_later_starts_without_a_zone`. The generated runs had at most 12 log nodes and one old disk. `--rollbacks` draws up to 18 and two, and finds the lowered counter with its third seed.
