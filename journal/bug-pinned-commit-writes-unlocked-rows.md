# A pinned commit wrote rows without their locks

**Found by** the independent tester of transactions, and the design review (both models).

**Symptom.** A transaction credited some accounts through a function, and then did bulk work on
another table. A deposit at `READ COMMITTED` that arrived during its `COMMIT` overwrote the credit of an
account that had been opened meanwhile. With foreign keys, the same left orphans.

**Cause.** The leading statements of a pinned transaction, its prefix, ran again at the commit without
a lock on their tables. There they could reach new rows, whose locks a pinned transaction only probes.
The other transaction locked such a row, and its rebase copied its own image over the new version.

**Fix.** A serializable transaction has no prefix, so it locks every table that it has used. A `READ
COMMITTED` prefix only copies rows that it has locked, and stays.

Two checks guard the class. Each `READ COMMITTED` write records a hash of its row as locked, and a rebase
that finds another content fails with 40001, also in release builds. Debug builds assert that a pinned
transaction probes a row only in a table whose pages it holds.

**Rejected.** Holding the row locks during that replay. It would stop the lost update, but still run
arbitrary SQL under the commit lock, and lose the prefix's notifications.

**Cost.** At the default level, a large transaction also stops the writers of its first statements'
tables, also of those that they have only read, and its first DDL waits for their open writers. A job that records its progress in a busy table should use `READ COMMITTED`, as the large
writers of `tests/independent` do. A `READ COMMITTED` update or delete reads each row once more.

**Tests.** `pinned_commit_and_concurrent_deposit_lose_no_write`, and
`refuses_to_replace_a_row_that_has_changed_since_its_lock`. With the old prefix, the concurrency test
trips the assertion. Its checker alone did not hit the window in 60 seeds.
