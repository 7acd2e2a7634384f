# lib/pq repeated a payment whose result was known

**Found by** an independent tester (a model) of drivers.

**Symptom.** A pooled connection had a temporary table, and an `INSERT` was in flight at a takeover. It committed, and the client got FATAL 08007. lib/pq reports every FATAL error as a bad connection, so `database/sql` ran the statement again: two rows, and no error.

**Cause.** The new owner found the receipt, but discarded it when it could not restore the session's temporary table.

**Fix.** If only ReadyForQuery remains of the request, the owner sends the stored answer, and then ends the session with 08006. A request that has taken the session's first lock still gets 08007, so that its client never acts on that lock.

**Not covered.** Where the outcome really is unknown, lib/pq still repeats the statement, as after a crash of PostgreSQL. `docs/clients.md` says how to avoid that.

**Test.** `a_lock_holder_gets_the_result_of_its_commit_before_a_takeover_ends_it`.
