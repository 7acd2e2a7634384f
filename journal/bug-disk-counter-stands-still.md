# A disk counter stood still while any replica recovered

**Found by** the independent tester of failover (a model), by reading.

**How it showed.** In the simulator, a node with one group that could not recover voted in its other groups for seconds. A rollback over that time went undetected.

**Cause.** The counter stopped during any recovery, so that an old disk could not catch up with its peers' copies by idling.

**Fix.** The counter advances whenever the node votes, and lists the groups for which it stands still. The stored counters have format 1; format 0 is read.

**Rejected.** Advancing one counter for all groups. A node that runs with an empty directory by mistake would outdate its own disk, and a group that waits for that disk would never accept it.

**Tests.** `cold_starts::old_disk_is_detected_although_one_of_its_groups_could_not_recover`, and `group_with_six_empty_disks_stops_until_its_disks_return` for the rejected option.
