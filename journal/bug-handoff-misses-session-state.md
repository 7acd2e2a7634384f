# A voluntary handoff failed transactions and took locks away

**Found by** the independent testers of clients and of histories (models).

**Symptom.** A drain or a move gave 40001 to transactions that begin with `SET LOCAL`, and a handoff ended a busy holder of an advisory lock.

**Cause.** The hold counted a transaction only once it had a snapshot, although any statement but `BEGIN` makes it unrestorable. The check for locks saw only sessions without a request.

**Fix.** Both are derived from the progress that the gateway saves, at the end of each request, and kept in the slot. A block without a snapshot passes a hold, but still queues under overload.

**Test.** `a_hold_waits_for_every_transaction_that_another_owner_cannot_continue` and `a_busy_session_keeps_its_group_from_a_handoff_as_an_idle_one_does` in `crates/session/tests/simulated_cell/failover.rs`.
