# `ATTACH PARTITION` revealed a table without any grant

**Found by** an independent tester (a model).

**Symptom.** A role attached another role's table to its own parent, and read a row from each foreign key violation.

**Cause.** The second table was checked at the end of the statement, after its rows had been validated.

**Fix.** Both tables are checked before any lock, also for `PARTITION OF` and `DETACH`. Any scan by DDL now needs the ownership, unless its caller opens the table as a dependent one. Errors of a validation omit values that the role may not read.

**Test.** The section `privileges` of `tests/conformance/definition/opened_tables.sql`.
