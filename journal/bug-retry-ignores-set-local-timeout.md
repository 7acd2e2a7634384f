# A repeated request ignored `SET LOCAL lock_timeout`

**Found by** the independent tester of clients (a model).

**Symptom.** A request in one round trip set `lock_timeout` or `statement_timeout` after its first statement, and ran
again for an early id. It then waited for a row until the holder's idle timeout.

**Cause.** The retry waits for its saved row locks before any statement runs. [The exception](bug-retry-waits-despite-skip-locked.md)
for limited waits covered `set_config`, but not the statements `SET` and `RESET`.

**Fix.** They mark the transaction in the same way.

**Test.** `a_request_that_runs_again_for_an_early_id_keeps_its_limits_on_lock_waits`.
