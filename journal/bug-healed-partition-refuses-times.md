# Times in a healed partition were refused although the members were unchanged

**Found by** the independent tester of the fix in [bug-stale-samples-misdate-restore.md](bug-stale-samples-misdate-restore.md) (a model). That fix caused it.

**Symptom.** After a partition between all three zones, 8 of 200 restores to a time in the partition failed with "the archive has no state between".

**Cause.** The first node that reached a majority became the writer. It requested the samples before the other replicas had confirmed theirs with a poll, never repeated a request that had a prompt reply, and stored a head without those times.

**Fix.** While records lack a time, the writer repeats its request every 200 ms to each member whose newest sample is unconfirmed, for up to the 15 s that it waits for silent members. The new reply replaces the old one unless it is late or has fewer samples, as after a restart.

**Cost.** If a member reaches the writer but no majority, and its samples are needed, backups resume up to 15 s later. After that the times are refused.

**Test.** `waits_for_confirmation_of_samples_after_partition` in the `operations` suite.
