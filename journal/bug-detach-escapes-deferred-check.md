# `DETACH PARTITION` left orphans under a validated key

**Found by** an independent tester (a model).

**Symptom.** One transaction deleted a referenced row under a deferred key, another detached the partition that referred to it, and both committed.

**Cause.** The deferred check searches the partitions that the parent has at the commit, and nothing kept them there.

**Fix.** A transaction that defers such a check locks the referencing parent in `ROW SHARE` mode at once, as its check would. `DETACH` waits for that, and gets 55006 for its own transaction's pending check. It also tests only the references to the detached rows, so an unrelated orphan of a `NOT VALID` key no longer fails it.

**Rejected.** Locking the referenced table in `DETACH`, as PostgreSQL does. That was built first. The test then always ended in 40P01, because the commit needs the parent that `DETACH` holds. Any payment that writes both tables could have deadlocked too.

**Test.** `detach_waits_for_deferred_check_of_deleted_referenced_row`, `older_transaction_checks_deferred_key_of_detached_partition` and `pending_events_prevent_detach_and_cascading_drop_of_column`.
