# Dropping many documents with a long number stalled a node

**Found by** an independent tester (a model). Commit 84ff84c6 has the bug in the change feed.

**Symptom.** A rollback of 50,000 small `jsonb` documents, each with a number of over 1,000 digits, held the event loop until the watchdog reported the database. So did one change of the feed with 30,000 of them.

**Cause.** A document with a high cost was dropped on a new thread. One long number makes the cost high, although freeing it takes no time.

**Fix.** Only a document that is large enough to have 16,000 nodes gets a thread, so the memory of a database bounds the number of threads.

**Rejected.** One thread with a queue for all drops would make one tenant's garbage delay the release of another's memory.

**Test.** `only_a_large_tree_needs_a_thread_for_its_drop` in `crates/sql-types/src/json/document.rs`.
