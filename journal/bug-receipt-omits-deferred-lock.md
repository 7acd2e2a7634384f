# A session continued without the lock of its deferred trigger

**Found by** the independent tester of histories (a model).

**Cause.** The receipt is encoded before deferred triggers run, and only their settings were added. A session that was answered from it did not know that it had an advisory lock to lose.

**Fix.** The completion of a receipt also adds locks and sequence values. A deferred trigger's `LISTEN` and temporary table get 0A000.

**Test.** `a_receipt_reports_the_lock_of_a_deferred_trigger` in `crates/session/tests/simulated_cell/handoffs.rs`.

**Notices.** The same tester found in the code that a receipt also lacked the notices of deferred triggers. They are now added if all of them fit (`a_receipt_has_the_notices_of_a_deferred_trigger`).
