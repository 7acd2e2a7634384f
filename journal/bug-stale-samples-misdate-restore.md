# A restore by time lacked old commits after a repair that three replicas had missed

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** During an outage of the archive, a zone and one more log node were cut off, and the cell repaired its groups. A restore to a time in the partition succeeded without any commit of the partition. That took a restart of the other log nodes, or a writer among the formerly cut-off nodes to which the others replied after more than 200 ms.

**Cause.** A node took samples by its last view of the cell map, however old, and any three nodes counted as a read quorum. Three replicas intersect only the write quorums of their own replica set, which the other three can replace. The released versions took samples only while the owner was live, which hid this.

**Fix.** Each sample belongs to a replica set. It covers the commits only until the last poll in which a majority of the map's members had that replica set. A later poll that finds the same members extends that time, so a partition without a repair loses nothing. A writer that has only stale samples thus finds undated records, and waits for the other members.

Three related mistakes were found by reading.

- A new member votes before it has the log. Its samples now count only once it knows a commit of the generation in which it was seen to join.
- A poll reads the map after the statuses. It now counts a member only if its status has that map's version, or it was a member in the previous view too. This race has no test.
- The end of a downtime included the delay of its reply, up to 1.6 s. The covered time now excludes it.

**Rejected.** Taking no sample while the view is old still accepts stale samples up to that age, and loses the times of a partition that has no majority.

**Cost.** With an interval above 1 s, each log node polls the others once more per interval, 1 s before its sample. The samples take up to 10 MiB instead of 8. No format or message changes.

**Limits.** If no node reaches a majority, and the members change before the first poll after that, those times are refused.

Stops and pauses need the reports of four current members, of which three suffice to have been members at the time. A node discards its stop when it finds its replica retired, which it checks every 250 ms, and its pauses when its view has another generation. Two former members of one group that are both enlisted again before they notice that could still misdate a time.

**Tests.** `ignores_samples_of_replicas_that_missed_repair` and `restores_time_after_repair_during_outage` in the `operations` suite, those of `crates/archive/src/archiver/membership.rs`, and `excludes_reply_delay_from_covered_time`.
