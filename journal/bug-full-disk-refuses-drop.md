# Full disks refused the `DROP TABLE` that would free them

**Found by** an audit of the journal (a model).

**Symptom.** Once no write quorum was above its reserve, `DROP TABLE` and `TRUNCATE` got 53100. Only deleting the whole database, or a larger disk, ended that.

**Cause.** A transaction was refused before its commit was encoded, so before it was known to free pages. The commits that zero freed pages were refused too, and the pass then stopped.

**Fix.** The refusal is applied to the encoded commit, unless that frees over 16 times the pages that it writes. Returned reserved pages no longer count as freed, or any DDL would pass. A pass that is refused waits and continues.

**Limit.** Such commits take at most 8 MiB of the reserve per group and epoch, until the disks have space again. Without a limit, zeroing a huge table would use up the reserve while a zone outage prevents truncation. A table whose drop needs a larger commit than that is still refused, by the code.

**What remains.** A table of 10 GB of zeros, which took about 110 MiB on each page replica, was dropped 21 MiB below the reserve. Writes were still refused 40 s later. With 3 GB on smaller disks they resumed, so no script is small enough for CI yet. An attempt lifted the limit while five eighths of the reserve remained. In 50 s the zeroing took up to 53 MiB more of the reserve, and writes had not resumed, so it was not kept.

**Tests.** `dropped_table_frees_disks_below_their_reserve` in the `operations` suite, and `full_disk_accepts_only_commits_that_free_pages` in the engine's `transactions` suite.
