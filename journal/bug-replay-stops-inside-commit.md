# After a restart on a full disk, reads waited for ever

**Found by** the independent tester of storage (a model).

**Symptom.** After a 70 MB `INSERT` and a restart of the log nodes on a full file system, no connection to the database succeeded.

**Cause.** While flushes wait, a node passes on only the records for which a fetch waits, and only once the previous ones are applied. A commit over 256 KiB is several records, and counts as applied with its last. If a read of the log ended inside one, nothing more was passed on.

**Fix.** The page service also reports the records that wait for the rest of their commit, and those count as consumed.

**What remains.** The write buffers stop at `log_cache_mib` plus 64 MiB, and up to 128 MiB of log can need replay. A longer replay still waits for free space.

**Test.** `is_awaited_in_the_middle_of_a_commit`, in `celldb-replication`.
