# `TRUNCATE` of a partition emptied a table without a privilege on it

**Found by** an independent tester (a model).

**Symptom.** With `CASCADE`, the privilege on one partition emptied every table that referred to its parent. A table that was named twice also reached the change feed twice, and `AFTER` triggers ran before `RESTART IDENTITY`.

**Cause.** The check and the statement each computed the list of tables, and only the latter followed the keys to ancestors.

**Fix.** One function computes the list, without duplicates, and checks it. `get_referencing_keys` now includes the keys to ancestors for every caller.

**Test.** The sections `privileges` and `cascades_and_statement_triggers` of `tests/conformance/definition/opened_tables.sql`.
