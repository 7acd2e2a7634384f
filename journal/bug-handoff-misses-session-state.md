# A voluntary handoff failed transactions and took locks away

**Found by** the independent testers of clients and of histories (models).

**Symptom.** A drain or a move gave 40001 to transactions that begin with `SET LOCAL`, and a handoff ended a busy holder of an advisory lock.

**Cause.** The hold counted a transaction only once it had a snapshot, although any statement but `BEGIN` makes it unrestorable. The check for locks saw only sessions without a request.

**Fix.** Both are derived from the progress that the gateway saves, at the end of each request, and kept in the slot. A block without a snapshot passes a hold, but still queues under overload.

**Test.** `a_hold_waits_for_every_transaction_that_another_owner_cannot_continue` and `a_busy_session_keeps_its_group_from_a_handoff_as_an_idle_one_does` in `crates/session/tests/simulated_cell/failover.rs`.

## Replies in flight, and moves

**Symptom.** An unlock that raced with a handoff got 08007, and a `COMMIT` 40001. A move ended the holders of advisory locks, and after 5 s any open transaction.

**Cause.** The gateway could learn of the next owner before the old one's last reply, so its copy of the session still had the lock. A cutover checked no locks.

**Fix.** A hold ends with a round trip to each gateway that may lack such a reply. A cutover waits for locks and transactions, plans around long transactions as a handoff does, and aborts the move after 60 s. `db move --force` has the former behaviour. At first it also planned around long transactions, and so took 100 s beside a bulk load.

**Not fixed.** A drain still forces its handoffs after 24 to 60 s, because [it must end](bug-drain-never-forces-handoff.md) before a restart. Handing locks over was considered and not built. The next owner could restore a lock only if nobody can have held it in between, which needs a record in the log and an expiry that both sides agree on, also across cells.

**Test.** `a_handoff_waits_until_the_gateway_knows_that_a_lock_or_transaction_has_ended` in `crates/session/tests/simulated_cell/handoffs.rs`, and `waits_for_advisory_lock_and_transaction` in `crates/celldb/tests/operations/moves.rs`.
