# Full disks refused the `DROP TABLE` that would free them

**Found by** an audit of the journal (a model).

**Symptom.** Once no write quorum was above its reserve, `DROP TABLE` and `TRUNCATE` got 53100. Only deleting the whole database, or a larger disk, ended that.

**Cause.** A transaction was refused before its commit was encoded, so before it was known to free pages. The commits that zero freed pages were refused too, and the pass then stopped.

**Fix.** The refusal is applied to the encoded commit, unless that frees over 16 times the pages that it writes. Returned reserved pages no longer count as freed, or any DDL would pass. A pass that is refused waits and continues.

**Limit.** Such commits take at most 8 MiB of the reserve per group and epoch, until the disks have space again. Without a limit, zeroing a huge table would use up the reserve while a zone outage prevents truncation. A table of more than about 8 GiB needs a larger commit than that, and is still refused.

**Tests.** `dropped_table_frees_disks_below_their_reserve` in the `operations` suite, and `full_disk_accepts_only_commits_that_free_pages` in the engine's `transactions` suite.
