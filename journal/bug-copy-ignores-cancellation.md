# `COPY FROM` counted as idle between its messages

**Found by** the independent tester of clients (a model).

**Symptom.** A cancelled `COPY` committed, and a slow one ended with 25P03.

**Cause.** The gateway, the owner and the idle timeout all took a session without a request for idle.

**Fix.** All three treat a `COPY` that awaits data as running. Its next message reports the cancellation, as in PostgreSQL.

**Test.** `a_cancellation_between_two_messages_fails_the_copy` and `a_slow_copy_is_not_idle` in `crates/session/tests/simulated_cell/copy.rs`.
