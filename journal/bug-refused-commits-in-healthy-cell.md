# A healthy cell refused commits for space, and `DROP TABLE` too

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** With disks between one and one and a half reserves, where a load ends, large commits got 53100 and `status` said `healthy`. `DROP TABLE` of 300 MB got 53100 as well. That one such disk was enough is [fixed separately](bug-load-stops-other-tenants.md).

**Cause.** Log nodes report a full disk only below the reserve. A dropped table writes a thousandth of its size as a free list, which counted as a load.

**Fix.** A compute node reports `no_commit_space` while one of its groups would refuse a load, and for 10 s after any refusal. The engine marks a commit that frees over 16 times the pages that it writes, and that commit is admitted like a small one.

**Cost.** The cell is `degraded` meanwhile, and `/health` of those compute nodes fails.

A drop below the reserve is [fixed separately](bug-full-disk-refuses-drop.md).

**Test.** `reports_refused_loads_and_accepts_dropped_table` in the `operations` suite.
