# The first index search after a large load did not yield

**Found by** an independent tester of limits (a model).

**Symptom.** A transaction that could not pin its table inserted 2,000,000 rows and searched an index. Its node stalled, and the retry quarantined the database.

**Cause.** The write set builds its index at the first search, and counted no steps for that, nor for the outdated entries that a search skips. With 800,000 rows, one slice took 5 s. The commit then added each row to the history without a yield, although the history dropped nearly all of them at once.

**Fix.** Both loops count steps. The write set is private, so the yield needs no care. The final writes are sorted on a worker, and a commit with more rows than the history can keep records only the table's versions. Tables are found by a binary search, because a write to thousands of partitions was quadratic.

**Test.** The shape "unpinned load" of `slices_do_not_grow_and_work_grows_linearly`.
