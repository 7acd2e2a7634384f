# `ON COMMIT` actions had the privileges of the committing role

**Found by** an independent tester of definitions (a model).

**Symptom.** A `SECURITY DEFINER` function created a temporary table with `ON COMMIT DROP` or `DELETE ROWS`. Another role's call failed at its commit with 42501.

**Cause.** The actions are ordinary `DROP TABLE` and `DELETE` statements, and were compiled for the session's role. Forced row security could so also have kept rows.

**Fix.** They are compiled for the database's owner, exempt from policies. They name only the session's own temporary tables, and run no trigger.

**Test.** `commit_actions_need_no_privilege_and_obey_no_policy`.
