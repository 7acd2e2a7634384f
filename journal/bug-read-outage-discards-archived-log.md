# The archiver deleted segments that it could not read

**Found by** an independent tester (a model) of archives.

**Symptom.** The store refused only reads for 320 rounds. The archiver deleted 285 intact segments, and none of 6 times could be restored.

**Cause.** Compaction counted each refusal as the damage of one object, and dropped the oldest failed segments past 256 to bound the head.

**Fix.** No segment counts as failed unless the store's identity is readable. Only segments that a listing lacks are dropped past the limit. Others count as backlog, so the rounds stop and the log nodes keep the records.

**Rejected.** An unbounded list of segments would grow each head by 17,000 entries a day, and a check reads all of them into memory.

**Test.** `keeps_hundreds_of_segments_that_store_lists_but_denies`.
