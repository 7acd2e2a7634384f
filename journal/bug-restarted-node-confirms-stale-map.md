# A restore by time lacked old commits after a restarted node had confirmed a stale map

**Found by** the independent tester of the fix in [bug-stale-samples-misdate-restore.md](bug-stale-samples-misdate-restore.md) (a model).

**Symptom.** During an outage of the archive, a zone and one more log node were cut off, and the cell repaired its groups. One of the other log nodes then restarted within reach of the cut-off nodes. A restore to a time in the partition succeeded without any commit of the partition.

**Cause.** A poll counted every status reply toward a majority of the cell map's members. A restarted node reports map version 0 until it has read the map by quorum, so it cannot contradict a stale map. Four stale nodes and one restarted node thus confirmed the old replica sets, and with them every sample of the partition.

**Fix.** A reply with version 0 does not count, for the samples and for the writers' views alike. Any other version is at least the one that was committed when the node started.

**Cost.** Backups pause while fewer than a majority of the map's members have read the map. That happens if a zone and one more member are down and a fifth member restarts, until it has recovered.

**Limits.** A member reports the map that it has adopted, which briefly lags its votes. If a second partition moves it to the stale nodes between its vote for the end of a repair and its adoption of that map, it can confirm the old replica set until those nodes have elected an owner of the map. This was found by reading and has not been reproduced.

**Test.** `ignores_stale_map_that_restarted_node_cannot_contradict` in the `operations` suite.
