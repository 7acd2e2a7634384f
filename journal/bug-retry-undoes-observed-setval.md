# The retry of one transaction undid a `setval` that another relied on

**Found by** an independent tester (a model).

**Symptom.** Two sessions ran the same guarded migration, which calls `setval(..., 1000)`. Both succeeded, and the next id was 1.

**Cause.** The server undoes a `setval` before it repeats a transaction, unless another session has used the sequence. It judged that by the position, which a second `setval` to the same value and a read of `last_value` both leave unchanged. The repetition then took the other branch of its guard.

**Fix.** Each `setval` has a flag, which any read or assignment by another session sets. A transaction with such a flag is not repeated, and gets its 40001.

**Rejected.** Never undoing a `setval` would give 40001 to single statements that have met no other user of the sequence.

**Test.** `a_retry_undoes_no_setval_that_another_session_has_seen`.
