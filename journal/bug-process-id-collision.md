# Two sessions could have one process id

**Found by** a reading of the code (by a model).

**Symptom.** `pg_terminate_backend` ended whichever of the two came first. During a retry, it could also choose the closed previous attachment of its target, and do nothing.

**Cause.** Each gateway drew the ids at random.

**Fix.** The low 8 bits are the gateway's index in its cell, and the others a counter that skips open sessions. A session that a move has brought keeps its id, so a lookup that finds two open sessions fails with 55000 instead of choosing.

**Test.** `a_signal_never_chooses_between_sessions_with_equal_process_ids` in `crates/session/tests/simulated_cell/session_state.rs`, and the test in `crates/gateway/src/process_ids.rs`.
