# A qualified name resolved to its namesake

**Found by** the independent tester that ran PostgreSQL's regression suites (a model).

**Symptom.** With a row variable `invoice`, `UPDATE invoice ... WHERE id = invoice.id` changed every row. PostgreSQL raises 42702, or reads the
variable under `#variable_conflict use_variable`. `public.payments.id` in a subquery meant an inner alias or common table `payments`, so a correlated `DELETE` removed every row.

**Cause.** Variables were the outermost scope of one search, and only unqualified scalar names were checked for a conflict. A schema qualifier was tested only for existence.

**Fix.** Each kind of reference (`name`, `a.name`, `a.b.name`, `a.*`) is resolved twice, in the statement and among the variables, and `resolve_conflict` alone chooses.
A range has a `Qualifier`, which an alias removes. A stored view in which only an alias matches a schema-qualified name keeps that meaning, because it would otherwise be unreadable.

**Cost.** A function that relied on the column's precedence gets 42702, as in PostgreSQL.

**Tests.** `tests/conformance/definition/namesakes.sql`, and `tests/differential/namesakes.py`, which draws all names from two words.
