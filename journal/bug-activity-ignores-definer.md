# Activity views and signals ignored the definer

**Found by** an independent tester (a model).

**Symptom.** When the owner refreshed a role's materialized view or called its function, that code read other roles' queries and ended their sessions. The owner's own wrapper for an on-call role got 42501.

**Cause.** These host methods derived a role from the session's settings, which do not know the running function.

**Fix.** Each takes the catalog of the running code, and cannot derive another.

**Test.** `activity_and_signals_use_the_role_of_the_running_function`.
