# A reboot waits for a lost zone while the map lacks members

**Found by** the simulator, and listed in the manual.

**Symptom.** After the loss of a zone and one more log node, the cell map has seven members. When those nodes return, they are added again one at a time. If a zone with three members is lost meanwhile, and a log node reboots, that node does not recover until the zone returns.

**The window.** In the simulator the map has eight voters 0.21 s after the return, and nine after 0.45 s. Each addition needs a commit, a takeover and a recovery, so little is left to gain.

**Attempt.** A rebooted member counted itself toward the majority after 5 s, if its disk was intact and no counter contradicted it. That ended the wait. It also lost a committed change of the map in a second scenario: the lost zone and that node commit the change, and the node reboots on a disk from just before it. The running nodes have no evidence that tells the two scenarios apart, so no rule can end the wait in the first and be safe in the second.

| Other option | Why not |
|---|---|
| Four peers suffice for eight members, once their generation has committed | The lost zone and the rebooted node may have committed in the next generation, with its new member |
| Remove other members | A map of seven or eight always has a zone with three |
| Remove none | Each reboot then waits for as long as the first outage lasts |

**Open,** and past the fault budget, since a removed member is a loss that has not been repaired.

**Tests.** `known_issue_reboot_waits_for_lost_zone_until_map_has_regained_its_members`, and `rebooted_member_does_not_complete_a_bare_majority_with_an_old_disk`, which fails with the attempt.

## The random seeds that wait

Of 4,000 seeds from 1,000, 8 needed a lost zone to return, and 6 timed out. In both cases the cell behaves as it must.

- **The 8** are this bug. In each, the map had eight members, five of which ran, and at least one of those had to recover. The tests require that no fixed seed needs the zone, so that this excuse cannot hide a regression. A change of the protocol redraws the 300 seeds that can, and then has a chance of almost a half to include one. Replay that seed, and check that the run itself had removed the member.
- **The 6** lose power in the cell's first second, and later lose log nodes. No compute node has stored its counters yet, so the cell [waits for an operator](../docs/rollbacks.md#evidence), which the run does not model. With the faults starting 1 s later, none of the 4,000 timed out. That delay was not kept, because it would redraw the fixed seeds.
