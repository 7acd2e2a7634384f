# Validation compared all reads with all later rows, without a yield

**Found by** an independent tester of limits (a model).

**Symptom.** A transaction ran 15,000 searches of one merchant's payments, and another inserted 10,000 rows of that merchant. The first one's next write stalled its node, and a second such job quarantined the database.

**Cause.** Validation counted one step for each read, but ran the read's filter on every changed row in its range. Three more factors were hidden behind that one:

- Each evaluation of a filter copied its list or array, and sorted a literal list again.
- Each plan has its own schema of a table, and so had its own entry in the read set. With 8,000 different statements, the changed rows were listed and their keys computed 8,000 times.
- The checks of later searches and of `SKIP LOCKED` computed the keys of the transaction's own writes again for each read of each other writer.

**Fix.** `ChangeImages` is the one search of changed rows, and counts steps for each row. From the ninth read of a tree on, it sorts the rows by key, and hashes them by the columns that filters equate with a value, or by their terms in a searched GIN index. A filter keeps its registers during one read, so an array is sorted once. Beyond 32 entries for one table, plans with equal schemas share one.

A yield admits no conflict: validation covers the commits up to one version, and a commit whose head has moved validates the further ones in its next attempt.

| CPU time of the commit | Before | Longest slice before |
|---|---|---|
| 8,000 searches, 8,000 inserts | Stopped after 50 s | The same |
| Three lists of 8,000 values, 8,000 updates | 16.9 s | 6.4 s |

Neither now has a slice above 25 ms.

**Rejected.** Merging the reads beyond a budget, which turns commits that succeed into 40001. Sharing equal schemas from the first read on: the history summarizes an entry as a whole, so an insert's probes would widen the searches of other statements.

**Left.** Many searches of one range without an equality, such as `LIKE`, still test each changed row in it. That is the work of repeating those searches, and it yields.

**Test.** The shapes "validation of searches" and "validation of lists" of `slices_do_not_grow_and_work_grows_linearly`, and `each_of_many_searches_conflicts_only_with_its_own_rows` for the answers.
