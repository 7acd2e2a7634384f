# A saturated owner kept its groups for over 12 s

**Found by** the independent check's `saturation` suite, in one run.

**Symptom.** The owner shed no group within the suite's 12 s. Its log showed five postponed handoffs.

**Cause.** An attempt fails if a transaction outlasts its hold of 100 ms, which on a saturated owner is a matter of chance. The delay doubled after each failure, so only five attempts fitted.

**Fix.** The delay doubles after every third failure, which gives nine attempts in 10 s. That makes the miss less likely, not impossible: a handoff by load never aborts a transaction.

**Cost.** A group that is never idle holds its new transactions more often in the first 25 s.

**Test.** `retries_postponed_handoff_nine_times_in_ten_seconds` in `celldb-compute`.
