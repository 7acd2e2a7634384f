# Six empty members were taken for a new group

**Found by** the independent tester of failover (a model).

**How it showed.** After a power loss, the six members of a group started without their disks mounted. The group's databases opened empty and accepted writes. When the disks returned, they counted as rolled back, and the group stayed down.

**Cause.** A recovery took "all members answer with an empty log" as proof that the group is new.

**Fix.** The cell map lists the unstarted groups (map format 4), and only those start from empty members. Two rules leave no window:

- No node takes an unstarted group over, so it has no data to lose. Setting the flag after the first commit would have left the time until the map's change.
- The group starts only once four members have stored that they vote. Otherwise a power loss in between would leave it started and empty for ever.

The map's own group has no map to ask. It starts empty only in generation 0, and if no member has seen a disk counter above zero.

Older maps have no such list. Their groups without a database count as unstarted, because a member may never have run.

**Rejected.** Allowing a new group only in the first version of the map strands a group whose members start after the first `db create`.

**Cost.** The first start of a cell takes one more change of the map, 0.2 s in the simulator.

**Tests.** `cold_starts::group_with_six_empty_disks_stops_until_its_disks_return` and the four scenarios after it, the model check `checks_empty_disks_on_every_member`, and `formats::serves_and_restores_region_of_fixture` for the migration. Without the fix, 6 of the first 100 seeds of `--outages` fail that way.
