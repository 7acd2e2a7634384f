# A failed cutover left its source refusing writes

**Found by** reading; the README listed it.

**Symptom.** If the command was killed in the pause, or control failed in it, neither database accepted writes until the next run.

**Cause.** Only the command could remove the triggers, and only control could publish the copy.

**Fix.** Until the cutover is confirmed, the triggers refuse a write only while the import's session holds its advisory lock. The confirmation is a sequence's first value, because a row would be invisible to an old snapshot. A trigger reads the lock first, so it cannot miss both. If control does not answer in 3 s, the command sends the same change to the owner of the cell's map.

**What remains.** Between the confirmation and the publication, nobody can know that the copy has not appeared. A kill in those milliseconds, or the loss of the cell, keeps the block.

**Test.** `check_failed_cutover_permits_writes` and `check_cutover_needs_no_control` in `tests/migration/check_live_import.py`.
