# A trigger on UPDATE OF a generated column never fired

**Found by** the independent tester of SQL answers (a model).

**Symptom.** `UPDATE invoices SET net = 20` changed the generated `total`, and skipped the triggers on `UPDATE OF total`.

**Cause.** Triggers were selected from the assigned columns alone.

**Fix.** A generated column counts as assigned if one of its operands is. The recorded answers showed a second rule of PostgreSQL 15: if the table has any `BEFORE UPDATE` row trigger, all generated columns count, even in an update that does not fire that trigger.

**Test.** `update_of_generated_column` in `tests/conformance/definition/typed_rows_and_triggers.sql`.
