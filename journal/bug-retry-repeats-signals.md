# A retry repeated signals and cancellations

**Found by** a review of the known issues, and the independent tester of histories (models).

**Symptom.** After a failover, `pg_cancel_backend` ran again and hit its target's next statement. One CancelRequest failed two transactions of a pipeline.

**Cause.** Nothing recorded that either had taken effect.

**Fix.** Before a request's first signal, the owner waits until the gateway has noted it, and a retry that signals gets 40001. A receipt would wait for the very session that is to be stopped. A cancellation's error is marked in the reply, and so in any later receipt. A retry carries the cancellation, and the owner applies it only if the receipt lacks that mark.

**Cost.** One round trip to the gateway per request that signals.

**Test.** `a_retry_does_not_repeat_a_cancellation` and `a_cancellation_fails_one_statement_although_its_request_is_retried` in `crates/session/tests/simulated_cell/handoffs.rs`.
