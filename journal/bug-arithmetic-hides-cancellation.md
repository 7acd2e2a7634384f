# Long arithmetic hid a cancellation from its statement

**Found by** a developer (a model), when `small_inputs_that_cause_much_work_yield` failed once under load with "runs on after a cancellation".

**Symptom.** `SELECT exp(5000.0 + g), 7.0 ^ (100000 + g) FROM generate_series(1, 100) g` used 3.5 s of CPU time after its cancellation, in each run. The test compares that time with its limit only while a worker thread exists, so it failed only if the last worker was slow to exit.

**Wrong guesses.** All tests of the suite hold its mutex, so no other test had added CPU time. The test's timer signals do add some while a worker waits for a core, but only 0.3 s of 3.9 s.

**Cause.** Arithmetic cannot fail, so it ignored the error of `count_steps`, and that call restarted the count. The statement's own step for each row then almost never reached a check.

**Fix.** `run_with_deferred_error` leaves the count at its limit after an error, so that the next step reports it. The other callers that ignored the error [had the same bug](bug-ignored-cancellation-checks.md).

**Test.** `step_after_long_arithmetic_reports_the_cancellation` in `crates/engine/tests/large_inputs`.
