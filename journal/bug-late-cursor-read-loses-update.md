# A serializable transaction with a cursor overwrote a deposit

**Found by** an independent tester (a model).

**Symptom.** A job fetched balances from a cursor over a join or over partitions, and wrote them back. A deposit between two fetches was gone after its `COMMIT`, if 8 MiB of other changes had committed too.

**Cause.** The job's write advanced its snapshot, and the cursor then began a new scan on the old one. Without the history, validation repeated that scan in the advanced snapshot and in the newest commit, which both had the deposit.

**Fix.** The read set marks a read as late if the snapshot has passed its command. The transaction keeps the snapshots of its open commands, and a rescan begins with the one that the read has used. If that is gone, the read conflicts. Each statement also validates such reads at its end, and omits only the scans that a cursor can still shorten. Before, any open cursor postponed the validation of all reads to the commit.

**Rejected.** Failing every late read without history: a long job over a busy table would never commit, although none of its rows had changed.

**Test.** `validates_the_late_read_of_a_cursor_from_its_own_snapshot` and `an_open_cursor_does_not_postpone_the_validation_of_other_reads`.
