# Full disks refused the `DROP TABLE` that would free them

**Found by** an audit of the journal (a model).

**Symptom.** Once no write quorum was above its reserve, `DROP TABLE` and `TRUNCATE` got 53100. Only deleting the whole database, or a larger disk, ended that.

**Cause.** A transaction was refused before its commit was encoded, so before it was known to free pages. The commits that zero freed pages were refused too, and the pass then stopped.

**Fix.** The refusal is applied to the encoded commit, unless that frees over 16 times the pages that it writes. Returned reserved pages no longer count as freed, or any DDL would pass. A pass that is refused waits and continues.

**Limit.** Such commits take at most 8 MiB of the reserve per group and epoch, until the disks have space again. Without a limit, zeroing a huge table would use up the reserve while a zone outage prevents truncation. A table whose drop needs a larger commit than that is still refused, by the code.

**Larger tables.** That limit stopped the zeroing after about 1 GiB. An attempt lifted it while five eighths of the reserve remained. In 50 s the zeroing of a table of 10 GB of zeros took up to 53 MiB more of the reserve, and writes had not resumed, so it was not kept. Such a table takes as much space as its zeroed pages, so no limit could have helped.

The budget now returns once the log has been truncated past its commits, so it still bounds the log in an outage. A table of 2.5 GB took 173 MiB on each page replica, and was dropped while another program kept the disks below their reserve. After 100 s the replicas had 39-74 MiB, against 118 MiB with the fixed limit.

**Tests.** `truncation_refills_the_budget_for_freeing_commits`, `dropped_table_frees_disks_below_their_reserve` in the `operations` suite, and `full_disk_accepts_only_commits_that_free_pages` in the engine's `transactions` suite.
