# `USAGE` was not checked for types and `regclass` names

**Found by** reading; the manual listed it as a difference.

**Symptom.** A role without `USAGE` on a schema could name its types, list an enum's labels, and call `nextval` or `to_regclass` with its relations. `REVOKE USAGE ON TYPE` had no effect. A trigger or an aggregate could use a function of such a schema.

**Cause.** Only relations and calls in a query passed `check_name_use`.

**Fix.** `Catalog::check_qualifier` checks the schema of a name that the role has written: in casts, declarations, DDL, and the input of `regclass` and its relatives. At its end, DDL checks `USAGE` on the type of each new column, parameter and result. Stored definitions are exempt, as in PostgreSQL.

**What failed.** At first the binder checked defaults, checks and index keys too. DDL binds those again with casts that it has added or copied, so `SET DEFAULT 'paid'` and `PARTITION OF` were refused. DDL now checks such expressions as the statement has them.

**Cost.** A prepared statement does not fix the overload of a call whose parameter has a type that the role cannot name.

**Test.** `tests/conformance/definition/type_usage.sql`, recorded from PostgreSQL 15.

**A bug of the fix,** found by an independent tester (a model). PL/pgSQL checks a domain, and creates the table of `CREATE TABLE AS`, through generated casts. The binder took their names for the role's own text, so a trigger that assigned such a column got 42501. Generated queries now have no positions. `a_function_needs_no_usage_on_the_schema_of_a_type_that_it_does_not_name` shows it.
