# A read-only transaction could not use a temporary sequence, or write through a function

**Found by** an independent tester (a model).

**Symptom.** Under `READ ONLY`, an insert into a temporary table got 25006 if it came from a function or `DO`, or if the table had a `serial` column.

**Cause.** Only the check of a client's statement knew about temporary tables.

**Fix.** The checks of a function's statement, of `nextval` and of `setval` have the same exception. It applies only to the database's owner.

**Test.** `tests/conformance/definition/read_only_temporary.sql`.
