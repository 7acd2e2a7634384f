# A move aborted gateways

**Found by** the independent tester of clients (a model).

**Symptom.** `db move` made a gateway panic if a session with `LISTEN`, an advisory lock or a temporary table had a request in flight.

**Cause.** `export_session` left the session in `lock_holders`, and the next tick looked it up.

**Fix.** One function, `remove_session`, removes a session from all three tables.

**Test.** `a_suspended_session_with_locks_and_a_request_leaves_no_state_in_its_gateway` in `crates/session/tests/simulated_cell/outcomes.rs`.
