# Dropped data stayed on disk while the database ran DDL

**Found by** the independent tester of storage (a model).

**Symptom.** After `DROP TABLE` of 100 MB, the page file kept its size as long as a session created temporary tables.

**Cause.** Any reservation of pages ended the pass that zeroes freed pages, and the next pass began again with the same ones.

**Fix.** A reservation excludes only its own pages from the pass.

**Test.** `zeroes_pages_beside_frequent_schema_changes`, in the engine's `transactions` suite.

## A second cause

The tester's script later failed once more, with 25 MiB left against a limit of 23. Seven further runs on that build passed, so this cause comes from the code and from a test on the simulated disk, which left 41% of the file.

**Cause.** A merge can start in the middle of the pass. Its output has thousands of tiny zero pages, which lower the mean size of an image, so the garbage that the rest of the pass creates is underestimated. It then stays below the threshold of an active group, and the DDL keeps the group from becoming idle.

**Fix.** Garbage that is eight times the size of the newer runs cannot come from rewrites, and gets the threshold of an idle group. A factor of two would also match busy pages that compress better than the average.

**Test.** `zeroed_pages_leave_group_that_is_written_slowly`, in the `page_service` suite.
