# A short stall at the end of an outage made all its times unrestorable

**Found by** CI, at load averages of 100 to 200.

**Symptom.** `restore::names::restores_times_between_moves_during_outage` failed with "the archive has no state between", for 22 s, which was the whole outage.

**Cause.** The runs' logs were not kept, so it is not known which of these they met. The [earlier fix](bug-late-samples-refuse-times.md) had left them.

1. A writer asked only the replicas in its view, which lacks every node that replies 500 ms after the majority. It then stopped by the number of replies, whether or not they had samples, and its head fixed the times permanently. After an outage several writers compete, so the one that stopped first won.
2. A failed connection ended an attempt at once, so six failures could use up all attempts within a second.
3. A node dropped each sample whose status took over 500 ms.
4. One slow replica widened every observation, even if three others were prompt.

A late reply was also taken for the reply to the next request. That understated its delay, so a restore could have lacked more than its tolerance. This was found by reading, and has no test.

**Fix.** A writer asks all members until every record is dated within the tolerance, all have replied promptly, or 15 s have passed. A group without new records asks nobody. Each node has at most one unanswered request. A slow sample is kept with its duration, and an observation starts with its latest read quorum.

**Cost.** If samples are missing and a member is down, backups resume 15 s later. `CommitSample` has one more field on the wire.

**Limits.** A stall of four of a group's replicas for over about 2 s can still leave times within that stall that only `--lsn` restores, unless [their pauses date them](bug-paused-cell-refuses-times.md). A full disk produces the same message, because the log nodes then drop records; the archiver logs `the archive has a gap` for that, and `lack samples` for this.

**Test.** `restore::takeover::waits_for_samples_of_zone_that_stalls_when_outage_ends` in the `operations` suite covers the first cause, and `starts_round_with_latest_read_quorum` in `celldb-archive` the fourth.
