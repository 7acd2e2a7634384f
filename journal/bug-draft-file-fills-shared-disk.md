# A large transaction's page file filled the scratch disk

**Found by** an independent tester of the core (a model).

**Symptom.** A transaction loaded 430 MB and updated it under savepoints. It took all of a scratch disk of 256 MiB, and another database's sort of 40 MB got 53100.

**Cause.** The [rule that shares the disk](bug-temporary-files-fill-shared-disk.md) covered sorts, cursors and old snapshots, but not the file with the rewritten pages of a draft.

**Fix.** That file is charged to its database before it grows. A compute node has no other kind of temporary file.

**Cost.** Such a transaction gets 53100 at half of the free space. After `ROLLBACK TO`, it keeps the file's space for its own later pages.

**Test.** `grows_only_within_the_disk_share_of_its_account` in `celldb-engine`.
