# A procedure's commit disabled `statement_timeout`

**Found by** an independent tester (a model).

**Symptom.** After a `COMMIT` that checked a deferred constraint, the rest of the call had no timeout.

**Cause.** [The timer stops](bug-timeout-ends-deferred-trigger.md) when a commit begins its deferred checks. That assumed that the commit ends its statement.

**Fix.** Only the last commit of a call stops it.

**Test.** `statement_timeout_outlasts_a_commit_that_checks_a_deferred_constraint`.
