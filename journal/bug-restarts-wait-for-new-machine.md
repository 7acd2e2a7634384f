# Restarts after the loss of a zone and a node waited for a new machine

**Found by** the independent tester of failover (a model).

| Case | Cause | Fix |
|---|---|---|
| No compute node missed the lost node, or none ran. A survivor's restart 20 s later stopped its groups | A repair needed a compute node's demand, although a recovery needs a quorum among log nodes | A group of which no log node hears a write quorum is repaired without a demand |
| A founder had been replaced. A cold start without a zone and with one empty disk never ended | The empty directory needed five founders, or a serving map, which needed that node | A majority of the map's current members admits it too |

An admitted empty node is no evidence in a recovery: it counts only as [the one tolerated loss](bug-cold-start-counts-removed-member.md).

**Tests.** `map_membership::survivor_restarts_although_no_compute_node_has_demanded_a_repair`, and `empty_directory_joins_majority_of_current_map_members` in `celldb-log-node`.
