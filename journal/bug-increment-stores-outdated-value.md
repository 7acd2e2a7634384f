# An increment stored an outdated `nextval` or clock time

**Found by** an independent tester of concurrency (a model).

**Symptom.** At `READ COMMITTED`, two sessions ran `SET balance = balance - 1, version = nextval(...)`, and stored the versions 2 and then 1.

**Cause.** An increment computes its operands before it has its lock, and a volatile call counted as independent of the row.

**Fix.** An update with a volatile call in an assignment or in `RETURNING` is an ordinary update, which restarts after a wait. `verify_plan` checks the operands.

**Cost.** Such updates of one row no longer share its lock. `now()` is not volatile.

**Test.** `rejects_updates_that_read_the_row_or_affect_others`.
