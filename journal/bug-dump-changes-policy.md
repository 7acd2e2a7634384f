# A dump made a policy always true

**Found by** an independent tester of privileges (a model).

**Symptom.** `auth.users.id = public.users.id` was printed as `auth.users.id = users.id`, so every role of the copy read all rows. Renaming the table or a column had similar effects.

**Cause.** The printer qualified the policy's columns with the bare table name, which a subquery can hide, and did not tell the row under test from a subquery on the same table.

**Fix.** The binder records which names refer to the policy's row. They get the schema if the table's name occurs anywhere else in the text. The export also binds each printed policy, and fails if it no longer reads a column of the stored one.

**Rejected.** An alias for the inner item, as PostgreSQL gives, would need a second renaming for subqueries, functions and CTEs.

**Test.** The `policy_` cases of `tests/migration/check_role_answers.py`.
