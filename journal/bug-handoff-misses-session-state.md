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

**Test.** `a_handoff_waits_until_the_gateway_knows_that_a_lock_or_transaction_has_ended` in `crates/session/tests/simulated_cell/handoffs.rs`, and `waits_for_transaction` in `crates/celldb/tests/operations/moves.rs`.

## State that never ends

**Symptom.** A drain ended the holder of a permanent advisory lock after its grace period, because [it must end](bug-drain-never-forces-handoff.md) before a restart. Such a lock also aborted every move, and so kept a database in an oversized group. A move ended listeners and the sessions with temporary objects.

**Cause.** That state existed only in the owner's memory. The next owner may restore a lock only if nobody can have held it in between, and a listener only if nobody has notified.

**Fix.** The state [migrates](../docs/sessions.md#migration) through the gateways, and a marker in the database's header is the proof. The header is read anyway and is copied by a move, so an ordinary takeover pays nothing, and the next owner may be any node of any cell, or the same one after a cutover that has resumed. A request that waits for an advisory lock no longer counts as an open transaction, or the usual standby of a leader election would block every move.

| Design that was not built | Why |
|---|---|
| The old owner sends the state to its successor | The successor cannot tell that no other owner has served in between, and a move needs a second path |
| Every new owner asks all gateways | A dark gateway would delay every failover |
| The log holds the state, and placeholders hold the locks | It does not fit in the header, and locks, notifications and temporary objects would each need their own rule |

**Cost.** Two more records, and up to one tick of 100 ms, for a database with such sessions. If one of them does not attach, because its gateway fails just then, the database waits for 5 s. So does the first use of a database that is restored to a point between the two records.

**Not fixed.**

- A transaction that outlasts a drain's grace period gets 40001. Its snapshot and its uncommitted pages are in the memory of a process that is about to stop, and its client may keep it open for ever, so a drain cannot both end and spare it without moving those too.
- The rows of a cursor `WITH HOLD` are in a file of the old node. A drain waits for it as for a transaction, and a move drops it.
- A handoff by load still leaves a group with such state where it is, and one away from a slow node is a failover.

**Test.** `crates/session/tests/simulated_cell/migrations.rs` and `crates/celldb/tests/operations/migrations.rs`.

## A disconnect during a migration

**Found by** the independent tester of migrations (a model). 3 of 16 moves paused every client for 5 s.

**Cause.** A gateway's `Close` crossed the owner's `Migrate`. The marker counted a session that the gateway no longer had, so the next owner waited for its whole timeout.

**Fix.** Such a `Close` precedes the gateway's confirmation on the same link. The old owner then appends a marker with the lower count, while the database is still suspended. That cutover takes one more commit.

**Test.** `the_next_owner_does_not_wait_for_a_session_whose_close_has_crossed_its_state`.

## A slow reader in a move

**Found by** the same tester. An unforced move stopped the database for 5 s, and then gave a lock to another session while its holder still worked.

**Cause.** In a move, the connection's task offers the session to the other cell. It reached that step only after its write to the client, which was not reading, so the migration expired.

**Fix.** A write for a migrating session stops at the next tick after the move. Its rest and the queued output are kept, and the relay writes them before the other cell's. Such a session extends the pause by up to one tick.

**Test.** `move_keeps_the_lock_and_the_output_of_a_client_that_does_not_read`.
