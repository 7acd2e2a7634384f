# Restarts after the loss of a zone and a node waited for a new machine

**Found by** the independent tester of failover (a model).

| Case | Cause | Fix |
|---|---|---|
| No compute node missed the lost node, or none ran. A survivor's restart 20 s later stopped its groups | A repair needed a compute node's demand, although a recovery needs a quorum among log nodes | A group of which no log node hears a write quorum is repaired without a demand |
| A founder had been replaced. A cold start without a zone and with one empty disk never ended | The empty directory needed five founders, or a serving map, which needed that node | A majority of the map's current members admits it too |
| A survivor restarted within 2 s of the loss, before the repair | Four voters and the restarted node are a majority only if its disk has lost nothing, and the disk counters miss the last few hundred milliseconds | The flush proof, below |

An admitted empty node is no evidence in a recovery: it counts only as [the one tolerated loss](bug-cold-start-counts-removed-member.md).

**The flush proof.** Each flush stores a number, which the node copies to `/dev/shm` before it replies. After a restart, a disk that has reached that number holds every vote, so the replica is like a paused one and may resume its incarnation. It does so only if its recovery has found no quorum for 5 s. Every restart that worked before thus takes the same path, and peers' counters can still contradict a stale proof.

**A kill during the first flush** of a process left a disk with its number, and the proof of its predecessor, so the next process had no proof and waited for a sixth log node. The independent tester of histories (a model) saw that in the code. The first flush now also stores which proof the process has accepted. Continuing the predecessor's numbers instead would let a snapshot with an unacknowledged flush pass for a later one. `survivor_resumes_after_kills_during_its_start` shows it.

| Rejected | Why |
|---|---|
| Count the restarted node if the disk counters show no loss | The model check finds the lost write, as for the rule "it needs four responders" |
| Count the proven node in an ordinary recovery | Its new incarnation would be stored on too few peers for its next recovery to find |
| Inode numbers and change times as the proof | A file system snapshot keeps both |

It costs about 30 bytes in each frame, and one write to shared memory per flush. The effect on latency was not measured.

**What remains.** A reboot in those 2 s leaves no proof, and still waits for a sixth log node. `rebooted_survivor_recovers_before_the_repair` shows it. No rule closes that window safely. In a second run the four lost nodes are only cut off, and commit a change of the map with the rebooted one, whose disk then loses its last flush. The five survivors have the same bytes and get the same messages in both runs, so a rule that starts in the first loses that change in the second. Only a write quorum with two of the five would tell them apart, and then one more loss [stops every repair](map-membership.md#options). The model check of a proven restart together with a change of the map's members did not end within 700 s on two busy cores.

**Tests.** `survivors_resume_if_their_processes_restart_before_the_repair`, `survivor_does_not_resume_from_a_copy_of_its_disk`, `checks_takeover_with_resumed_replica`, `map_membership::survivor_restarts_although_no_compute_node_has_demanded_a_repair`, and `empty_directory_joins_majority_of_current_map_members` in `celldb-log-node`.
