# A bound modification ran with the role of its Bind

**Found by** an independent tester (a model).

**Symptom.** Bind of an `INSERT`, `SET ROLE guest` and Execute inserted the row. PostgreSQL gives 42501.

**Cause.** The portal keeps its plan, and a plan has the privileges of the role for which it is compiled.

**Fix.** Execute compiles the statement again if the session's roles have changed. A query is not affected: it starts before the `SET`, as it starts at its Bind in PostgreSQL.

**Test.** `a_bound_modification_needs_the_privileges_of_the_role_at_its_execute`.
