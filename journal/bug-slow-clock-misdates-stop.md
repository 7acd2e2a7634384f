# A restore had a commit from after its time, after slow clocks and a stop

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** Most clocks went back, backups paused, and the clocks were corrected while the cell was stopped. A restore to a time in the pause had a commit from 15 s later.

**Cause.** The [dating of a stop](bug-stopped-cell-refuses-times.md) clamped the age of the last flush to that of the last round. With the reply's delay, that gave a time just after the round, which then dated every commit of the pause.

**Fix.** A flush time over 1 s before the last round gives no observation, so the times of such a pause are refused.

**Test.** `does_not_date_commits_by_a_flush_with_slow_clocks` in `restore::clocks`.

**A zone that stops earlier.** The same tester showed that such replicas still counted at the true flush time of a zone that had stopped before them, which dated their later commits. A replica with a flush before the last round and records after it now counts only from its restart. The test is `does_not_date_commits_of_slow_zones_by_earlier_stop_of_third_zone`.
