# A call that had committed got the retryable 53300

**Found by** an independent tester (a model).

**Symptom.** A procedure committed its first batch while its database had no free transaction slot for the next. The client got 53300, which says that nothing has committed.

**Cause.** Procedures had their own list of retryable errors, and it lacked that one.

**Fix.** The list is gone. Procedures call `is_retryable_state`, as the gateway does.

**Test.** `a_call_that_has_committed_gets_no_retryable_error`.
