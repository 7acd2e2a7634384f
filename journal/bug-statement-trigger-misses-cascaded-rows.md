# A statement trigger missed rows of a cascade

**Found by** an independent tester (a model).

**Symptom.** With transition tables on both a row trigger and a statement trigger, the latter received only the last level of a self-referencing `ON DELETE CASCADE`.

**Cause.** A later event of a statement trigger replaced its pending one, even if a row trigger had closed that event's transition table.

**Fix.** A statement trigger is identified together with the number of closed transition tables of its table. `BEFORE` triggers use the same key, and so fire as often as in PostgreSQL.

**Test.** The section `cascades_and_statement_triggers` of `tests/conformance/definition/opened_tables.sql`.
