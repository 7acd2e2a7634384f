# lib/pq repeated a payment whose result was known

**Found by** an independent tester (a model) of drivers.

**Symptom.** A pooled connection had a temporary table, and an `INSERT` was in flight at a takeover. It committed, and the client got FATAL 08007. lib/pq reports every FATAL error as a bad connection, so `database/sql` ran the statement again: two rows, and no error.

**Cause.** The new owner found the receipt, but discarded it when it could not restore the session's temporary table.

**Fix.** If only ReadyForQuery remains of the request, the owner sends the stored answer, and then ends the session with 08006. A request that has taken a session-level lock still gets 08007, so that its client never acts on that lock.

**A regression.** The first version tested whether the session had retained nothing before the request. An independent tester (a model) showed that a session with a channel, a temporary table or another lock was then told that it had a lock which the next owner granted to someone else. The receipt now has `SessionLocks(true)` only if its own request has acquired something, and such a receipt gets 08007. Earlier owners write that entry for every lock holder, which is safe. `a_takeover_reports_no_new_lock_whatever_the_session_has_retained` tests it.

**Not covered.** Where the outcome really is unknown, lib/pq still repeats the statement, as after a crash of PostgreSQL. `docs/clients.md` says how to avoid that, and `lib_pq_repeats_payment.py` shows it: a relay drops the reply, and the payment is stored twice.

**Test.** `a_lock_holder_gets_the_result_of_its_commit_before_a_takeover_ends_it`.
