# A `pg_dump` compared `citext` as `text`

**Found by** the developers for views, and an independent tester of connectors (a model) for the rest.

**Symptom.** In PostgreSQL's copy, a policy showed a row that it had hid, and a generated column had another value.

**Cause.** `pg_dump` loads with an empty search path, under which PostgreSQL does not see the extension's operators. Only checks and indexes named them.

**Fix.** One pass binds any printed definition again, and rewrites its comparisons of `citext` to `OPERATOR(public.=)`. `BETWEEN`, `IS DISTINCT FROM` and `CASE`, which cannot name an operator, get `lower()` around their operands. So do the `citext` fields of compared row constructors. `min` and `max` get the extension's schema. `NULLIF` becomes a `CASE`, which evaluates its first operand twice. `array_remove` would not, but celldb could not load it for `citext`.

**Open.** `JOIN USING`, and the comparison of a row with a subquery, are still printed as written; `db export` sets a path and is exact for them. `USING` would have to become `ON`, which changes the columns that the join merges.

**Rejected.** `lower()` everywhere would keep the copy from using its indexes.

**Test.** The case `citext` of `tests/migration/check_role_answers.py`.
