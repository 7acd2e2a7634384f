# The eviction of receipts stalled writers

**Found by** the independent tester of histories (a model).

**Symptom.** With short connections, results of 3,000 bytes and a 64 MiB cache, another session's write waited for 3.6 s and 11.5 s on a loaded machine.

**Cause.** Every 256th new session scanned the whole table of receipts several times inside its commit. Each such receipt fills a page, and most were not cached.

**Fix.** Every 32nd new row examines the first 128 rows, and counts the rows in the index of sessions. A session that commits moves its row to the end once the last rowid is 4,096 ahead, so the first rows are the oldest within that margin. The limit on the count includes the margin.

**Rejected.** An index on `lsn` changes the stored schema, and adds a page to every commit.

**Cost.** The table holds up to 4,096 more rows. Each commit also reads its last rowid. A long-lived session's receipt from an earlier release can be evicted early, until that session's next commit. A retry then gets 08007.

**Test.** `eviction_examines_few_rows_and_keeps_the_latest_receipts`.
