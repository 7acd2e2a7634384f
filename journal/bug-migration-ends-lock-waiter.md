# A drain or a move ended a session that waited for an advisory lock

**Found by** the independent tester of migrations (a model).

**Symptom.** An unforced drain or move gave 08007 to a waiter in two cases: its request had taken a lock and committed before it waited, or 32,768 sessions had written since it began to wait.

**Cause.** A waiter runs again on the next owner, as after a takeover. In the first case that owner found a receipt with a lock that had not migrated. In the second it could not prove that there had been no receipt, because newer ones had been evicted.

**Fix.** A request that has committed, or that may have called `setval` in an earlier attempt, counts as an open transaction. For every other waiter, a hold tells the gateway that nothing has committed up to the present LSN (`GatewayCall::AdvanceRetry`).

**Cost.** One call for each waiter and hold. A request that commits a write and then waits for ever aborts an unforced move, also if it has no other state.

**Not fixed.** After a takeover, a request that is older than an evicted receipt still gets 08007.

**Test.** `a_migration_keeps_a_waiter_that_is_older_than_an_eviction` and `a_migration_waits_for_a_waiter_whose_request_has_committed` in `crates/session/tests/simulated_cell/retries.rs`.
