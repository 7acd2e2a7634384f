# A role locked any table through a view

**Found by** an independent tester (a model).

**Symptom.** `LOCK TABLE` on a role's own temporary view took `ACCESS EXCLUSIVE` on a table without a grant.

**Cause.** The relations behind a view were added without a check.

**Fix.** Each is checked for the view's owner, or for the current role under `security_invoker`. Their partitions are locked too, and a table whose type alone the view uses is not. `ADD FOREIGN KEY` likewise checks `REFERENCES` before it locks.

**Test.** The section `privileges` of `tests/conformance/definition/opened_tables.sql`.
