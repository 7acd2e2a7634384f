# Work that cannot fail consumed every check for a cancellation

**Found by** a developer (a model), who audited the 25 callers that ignored the error of `count_steps`.

**What held.** Those callers finish their work, and `run_preemptible` keeps the first error and returns it in place of the result, so the statement never succeeds. The audit missed [a collation](bug-cancellation-misorders-keys.md) that discarded the error of a parser, and whose result outlived the statement.

**Symptom.** A query that compares arrays of an enum in each row ignored a `statement_timeout` of 10 ms until its last row, about 1 s later. That happened for 84 of 150 array lengths, among them 3, and for a few lengths in a PL/pgSQL loop. An endless loop could not have been cancelled.

**Cause.** Each check restarts the count of steps. If every row has the same steps, the checks fall on the same calls of the row, and these may all ignore the error. [An earlier fix](bug-arithmetic-hides-cancellation.md) covered only arithmetic, and assumed that the others needed thousands of steps in a row.

**Fix.** Such work calls `count_infallible_steps`. After an error it leaves the count at its limit, so the next `count_steps` reports the error. Its own checks keep their interval, so the rest of a cancelled sort is no slower.

**The same mistake elsewhere.** The binder and the planner treat some errors as "this optimization does not apply", and the result entered caches that other sessions share, although its statement failed. No wrong answer was reproduced. The caches of statements, physical plans, bindings and catalogs now call `check_statement_failure` before they store.

**Tests.** `step_after_infallible_work_reports_the_cancellation` and `plan_of_a_failed_statement_is_not_cached` in `crates/engine/tests/large_inputs`.
