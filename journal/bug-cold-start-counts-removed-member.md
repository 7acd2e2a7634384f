# A cold start counted a node that was no member

**Found by** the independent tester of failover (a model).

**How it showed.** The map had shrunk to seven members. After a power loss, one disk was an old snapshot, and three members started 25 s late. The cell served an old map and old data at once, lost about 170 of 1,700 acknowledged writes, and called itself healthy.

**Cause.** A recovery needs one responder more than a read quorum, so that one old disk cannot be the only overlap with a write quorum. A running log node that the map had removed was counted as that responder, although it held none of the map's later records.

**Fix.** Only members count. A member with an empty disk adds no record either, so it counts only as the one tolerated loss, and only if it and the absent members fit the fault budget. That keeps the cold start without a zone and with one empty disk.

**Rejected.** Keeping the substitute for eight members, where five responders overlap every write quorum twice. They do not overlap the quorums of the previous or the next generation twice: three absent members and one old disk are a majority of seven.

**Cost.** A map of seven needs five of its members for a cold start, and one of eight needs six. If a zone is lost before a returned node has been added again, a restart of a survivor waits for that zone. In the simulator, 13 of 6,000 seeds meet that window. A run gets its zone back only if a replica of the map is recovering while a bare majority of the members runs. `removed_member_that_returns_lets_four_members_start` was replaced by a test of the opposite.

**Why the window stays.** The options were compared on paper.

| Members | Option | Objection |
|---|---|---|
| Seven, of which four run | Recover from those four | The three absent members and the restarted one are a write quorum. If they committed a record and its disk then lost it, the four have the same bytes as if nothing had happened. That run is a zone plus one old disk, which must lose nothing |
| Seven | Require two members outside the largest zone in each write quorum | With the first zone still dark, the map would then stop at the loss of one more node, which it survives today |
| Eight, of which five run | Recover from those five, once a marker of this generation has committed | That rules out the previous generation, but not the next. A replica would have to decode its records to see that none changes the members. It was built, and not kept; see below |

**The attempt for eight members.** Each responder read its map from its pages, applied its tail, and reported the generation at the end of its log. Five of eight sufficed if one had a commit of this generation, and the highest log ended in it. A model of four members with a removal, a takeover, a lost disk and an expired grace period had no violation in 5,106,298 states. But 9 of 4,000 seeds had met the window, all with eight members, and 5 still did. In 4 of those no responder had a commit of the new generation, and in 1 the highest log had the next change. They have the ambiguity of seven members, so the simulator could not drop its exception. The model check of an addition was not completed. A new rule in the recovery was not worth half of a window of seconds.

The window opens when a node returns and closes when it votes in the map. After 16 outages of a zone and a node in a row, a cell of real processes was healthy again within 1.2 to 3.4 s each time. A [back-off](bug-map-addition-backoff.md) had stretched that to minutes.

**Tests.** `cold_starts::four_of_seven_map_members_wait_for_a_fifth_beside_a_removed_member` and `empty_disks_do_not_vouch_for_a_read_quorum_past_the_fault_budget`. The simulator missed it because runs that lose data kept other nodes away for at most 1 s, less than the grace period. It now checks every finished recovery against the committed log, and `--outages` draws late nodes: 7 of its first 100 seeds fail that way without the fix.
