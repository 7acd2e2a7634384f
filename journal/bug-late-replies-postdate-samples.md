# A late reply made a sample look newer than it was

**Found by** a model that reviewed [the longer waits for samples](bug-late-samples-refuse-times.md). It was not reproduced on running nodes.

**Symptom.** A restore to a time of an outage could lack more than the last `archive_interval_ms` plus 3 s.

**Cause.** A node reports the age of a sample, and the writer subtracted that from the time of the reply. The result is a valid upper bound, but was also used as the time before which the sample has every commit. The error is the reply's delay, whose limit had grown from 1.6 s to 6.4 s.

**Fix.** The lower bound is computed from the time of the request, and a round starts at the lowest bound of its samples. A downtime counts only from a reply within 1.6 s, as before.

**Cost.** If replies take over about 2 s, some times of the outage are restorable only by `--lsn`.

**Test.** `starts_round_at_earliest_possible_time_of_its_samples` in `celldb-archive` covers the round. No test delays a reply.
