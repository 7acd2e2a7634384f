# A fork before the truncation point went undetected

**Found by** reading, and reproduced in the simulator.

**Symptom.** After a rollback that nothing could detect, the group replaced an absent page replica, changed owners and truncated its log. That replica returned with the lost records, was enlisted again before it had dropped them, and voted. It copies only the pages that have changed after its own LSN, so it would keep those of the lost history.

**Cause.** A history dropped each epoch that ended before the truncation point, so it said nothing about the replica's commit LSN.

**Fix.** A history keeps 64 more epochs. The previous release reads such a history, and shortens it.

**Rejected.** Discarding the pages of every replica that the history does not reach would be complete. But an owner of the previous release sends short histories, so a rolling upgrade could turn incremental copies into full ones, and remove pages that the group still needs.

**Cost.** Up to 1.2 KB more in each promise and in each write of a replica's metadata.

**Open.** The fork is still missed after over 64 changes of owner.

**Test.** `replica_finds_fork_that_precedes_truncation_point_by_several_epochs`.
