# Concurrent updates of large values ended compute nodes

**Found by** an independent tester of the core (a model). Commit 84ff84c6 has the bug too.

**Symptom.** Eight sessions each updated their own row with a `jsonb` document of 22 KB. The node panicked with `RefCell already borrowed` after about ten commits, and retries got the database quarantined. So did updates beside one indexed `numeric` of over 1,024 digits.

**Cause.** Almost any operation on a value can yield, in `count_steps` or for a worker, and only comments said which code must not. `Value::eq` printed both documents while a commit added its changes to the history. Validation encoded a key while it read the history. Releasing the borrows would not suffice, because other transactions would then see a commit before its history.

**Fix.** While a `NoYieldGuard` exists, `count_steps` only counts and no worker is available. State that sessions share is in a `SharedCell`, each of whose borrows has such a guard: the history, the recent keys, the lock queues, the header, the schemas, the transaction ids and the statements' statistics. A commit also has one from its last check to the end of its publication. A debug build asserts that no coroutine waits under a guard.

The work under those guards is now short. Two documents are compared by their pointers, texts or trees, without printing. A key that needs a worker is not hashed, and so may match every read.

**Rejected.** Computing the changed columns before the commit would remove only one of the yields, and repeat the work in each attempt.

**Not converted.** The cells of the page cache, the spill files, the feed and the session server hold no SQL values, so their borrows reach no `count_steps`. That was established by reading.

**Cost.** A borrow changes a thread-local counter twice; that was not measured. Comparing two large documents no longer yields, like comparing two arrays.

**Tests.** `commit_of_a_large_document_is_published_without_a_yield` and `large_key_is_hashed_without_a_yield` in `crates/engine/tests/transactions`.

**The same mistake under a lock,** found by an independent tester of values (a model). A stored document is parsed inside a `OnceLock`, and the arithmetic for a number such as `1e30000` yielded there. The next validation that shared the row then blocked the event loop for good, and one tenant hung all 15 nodes of a cell. That parser now has a guard, and so do the locks of the caches of statements, plans, samples and catalogs. A text with over 1,000 consecutive digits counts as expensive, so it is parsed at once and outside the lock, or on a worker in a collation. The other lazy initializers reach no value. `stored_document_is_parsed_without_a_yield` shows it.

**The same mistake in an increment,** found by a third tester (a model). An increment that is rolled back becomes a filter of its transaction's reads, which reach other transactions through the history. It kept its registers in a `RefCell` during its arithmetic, so two commits that evaluated it on a long number ended the node. The audit had taken the cell for private. Each call now copies the registers, which costs one allocation that was not measured. No other filter or row expression has a `RefCell`. `concurrent_commits_evaluate_one_undone_increment` shows it.
