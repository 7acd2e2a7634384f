# A cold start counted a node that was no member

**Found by** the independent tester of failover (a model).

**How it showed.** The map had shrunk to seven members. After a power loss, one disk was an old snapshot, and three members started 25 s late. The cell served an old map and old data at once, lost about 170 of 1,700 acknowledged writes, and called itself healthy.

**Cause.** A recovery needs one responder more than a read quorum, so that one old disk cannot be the only overlap with a write quorum. A running log node that the map had removed was counted as that responder, although it held none of the map's later records.

**Fix.** Only members count. A member with an empty disk adds no record either, so it counts only as the one tolerated loss, and only if it and the absent members fit the fault budget. That keeps the cold start without a zone and with one empty disk.

**Rejected.** Keeping the substitute for eight members, where five responders overlap every write quorum twice. They do not overlap the quorums of the previous or the next generation twice: three absent members and one old disk are a majority of seven.

**Cost.** A map of seven needs five of its members for a cold start, and one of eight needs six. If a zone is lost before a returned node has been added again, a restart of a survivor waits for that zone. In the simulator, 3 of 1,500 seeds meet that window, and only such a run gets its zone back. `removed_member_that_returns_lets_four_members_start` was replaced by a test of the opposite.

**Tests.** `cold_starts::four_of_seven_map_members_wait_for_a_fifth_beside_a_removed_member` and `empty_disks_do_not_vouch_for_a_read_quorum_past_the_fault_budget`. The simulator missed it because runs that lose data kept other nodes away for at most 1 s, less than the grace period. It now checks every finished recovery against the committed log, and `--outages` draws late nodes: 7 of its first 100 seeds fail that way without the fix.
