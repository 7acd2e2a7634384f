# An export called the tenant's overloads

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** With a function `quote_literal(name)` in `public`, an enum label changed in the dump, and a result with `\echo` was run by the operator's psql.

**Cause.** The catalog queries ran with `search_path = public`, where the tenant's function was a closer match than the built-in one.

**Fix.** The queries run with `pg_catalog` alone, which also qualifies every name in the dump. The load puts `pg_catalog` before the database's path, and qualifies its own calls. As a second defence the dump switches on psql's `\restrict`. Older versions lack that command, and `\endif` is refused under it, so a query on `VERSION_NUM` puts the command into a variable. The key is a hash of the dump's statements: a random key would make two dumps of one database differ.

**Test.** `overloads` and `check_dump_disables_psql_commands` in `tests/migration/check_export.py`.
