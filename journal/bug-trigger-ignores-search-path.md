# A trigger ignored its function's search path

**Found by** the independent tester of PostgreSQL's regression suites (a model).

**Symptom.** A trigger function with `SET search_path = north` debited `south.balances` when the session's path was `south`.

**Cause.** Triggers and ordinary calls built their interpreters separately, and only the latter applied the path.

**Fix.** One constructor applies all attributes of a function, for both.

**Test.** `trigger_search_path` in `tests/conformance/definition/typed_rows_and_triggers.sql`.
