# A transaction could not update over 1 GiB that it had loaded

**Found by** an independent tester (a model). `e20f9aff` could.

**Symptom.** An `UPDATE` of rows that the same transaction had inserted got 54000.

**Cause.** The load's pages were [staged](large-transactions.md), so their only copy was in the store. The update's scan and its savepoint need that copy, so the new versions could not be staged over it, and stayed in memory.

**Fix.** Beyond 256 MiB, those versions move to a temporary file, each with a hash. The commit stages them. A savepoint that is still open by then loses its version, and any read through it fails instead of returning the new one.

Spilling the old versions instead would let the staging overlap the update. But it needs a fetch of each uncached page, and after a rollback the commit would have to stage from the file anyway.

**Cost.** 128 bytes of memory for each spilled page, and a longer `COMMIT`. An update of 256 MiB to 1 GiB of its own rows now writes them to the scratch disk once.

**Test.** `changes_more_rows_of_its_own_load_than_the_memory_limit`.
