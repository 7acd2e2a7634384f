# A `pg_dump` compared `citext` as `text`

**Found by** the developers for views, and an independent tester of connectors (a model) for the rest.

**Symptom.** In PostgreSQL's copy, a policy showed a row that it had hid, and a generated column had another value.

**Cause.** `pg_dump` loads with an empty search path, under which PostgreSQL does not see the extension's operators. Only checks and indexes named them.

**Fix.** One pass binds any printed definition again, and rewrites its comparisons of `citext` to `OPERATOR(public.=)`. `BETWEEN`, `IS DISTINCT FROM` and `CASE`, which cannot name an operator, get `lower()` around their operands. So do the `citext` fields of compared row constructors. `min` and `max` get the extension's schema. `NULLIF` becomes a `CASE`, which evaluates its first operand twice. `array_remove` would not, but celldb could not load it for `citext`.

**Joins and subqueries** were first left out. If a query has `USING` on `citext`, all its joins now get `ON`, and each reference to a merged column becomes that side's column or a `COALESCE`. Printing fails with 0A000 if a `*` or a shadowed alias prevents that. A subquery that is compared with a row is wrapped in one that applies `lower()`.

**Rejected.** `lower()` everywhere would keep the copy from using its indexes.

**Test.** The case `citext` of `tests/migration/check_role_answers.py`, and `prints_joins_and_subqueries_of_citext_for_an_empty_search_path`.

**Implicit names.** An independent tester (a model) found that `email::text` over a `FULL JOIN` became a column named `coalesce`, and that `(email)` did not load. The alias was appended to the reference, and only to a bare one. It now follows the last token of any output that inherits its name from such a reference.
