# `db disconnect` missed a session that had been idle since a takeover

**Found by** a review of the known issues (a model).

**Cause.** A session attaches to a new owner with its next request. Until then, `pg_stat_activity` and `pg_terminate_backend` did not know it.

**Fix.** Both ask the gateways for the database's detached sessions, and the gateway ends such a session for the owner.

**Rejected.** Attaching idle sessions after each takeover opens every database at the worst moment, and still leaves a window.

**Cost.** Reading `pg_stat_activity` takes a round trip to the gateways, and waits for a dark one until its link times out. A gateway without any link to the owner is not asked.

**Test.** `a_session_that_has_been_idle_since_a_takeover_is_listed_and_terminated` in `crates/session/tests/simulated_cell/handoffs.rs`.
