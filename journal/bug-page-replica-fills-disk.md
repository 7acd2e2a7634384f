# Page replicas filled their disks and did not recover

**Found by** the independent tester of storage (a model).

**How it showed.** A load on page replicas of 200, 280 and 400 MiB left the two smaller ones with no free block. `db delete` freed nothing, and the loss of a zone then stopped other databases. An incremental page copy also ran to the last block and never ended.

**Cause.** Three callers estimated the space, and nothing checked it where pages are written. A full page replica fetched and applied every record. The record of a deletion came after that backlog, and freed tables only at the end of a flush. A copy reserved only the growth of its group, although new images lie beside the old ones until a merge.

**Fix.**

- Each table of a flush waits for space: half of the reserve stays free, or a quarter if the flush has one table. That covers commits, copies and repairs. A waiting flush starts merges of all garbage, and blocks no other group's checkpoint.
- A full node stores no backfill. It passes its peers' records straight to its pages.
- Below the reserve, the page service learns of deletions from the cell map. It drops the database's tables with a manifest write alone, and skips its remaining commits.
- The cell map's records are applied during any backlog, so the map can still change owner.
- The node reports `has no space to write pages`. The map's owner counts it as failed, as it did when the full disk stalled the log, so that it is replaced after `replace_delay_ms`.
- The reserve, `emergency-space` and the log's capacity follow the file systems of `log/` and `pages/`. They had followed `data_dir`.

**Rejected.** A replica could discard its pages at once and copy them again, which would also pass a backlog that grows and then shrinks by `DROP TABLE`. Two replicas that did so at once would leave one copy. Instead it counts as failed, so the other zones make second copies, and the log is truncated. Only then, and while three peers have current pages, it discards its own and copies them.

**The first version was not enough.** On real processes, a replica that had got that far deferred its copy for ever. It reserved the uncompressed size, although the pages of the dropped table were zeros, and a deferred copy did not count as a failure. The reservation is now at most what a peer stores, and a node that defers a copy is replaced too.

**Cost.** Checkpoints stop before the last block. While a flush waits, merges rewrite tables for less garbage than usual.

**Tests.** The module `full_disk` of `celldb-storage`'s `page_service` suite, and `page_space` of the `operations` suite.

**Two causes of an intermittent failure.** `returning_page_replica_recovers_after_table_is_dropped` failed in CI, and then in two of 18 runs.

- In CI the peers' pages had shrunk, but the replica never began its copy. By its log, the truncation had passed it before a flush had to wait, so its outdated pages were not discarded and left no space. A deferred copy now discards them too. This case was not reproduced on its own.
- In a later run the release of the second copies started a new epoch 1 s after the `DROP`. The count of freed pages lives in the owner's memory, so nothing zeroed them. That is [fixed](bug-takeover-forgets-freed-pages.md).
