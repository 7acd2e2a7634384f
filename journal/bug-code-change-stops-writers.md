# Replacing a view or a function stopped all writers until its commit

**Found by** an independent tester (a model), with the statements that Flyway sends.

**Symptom.** Flyway records a migration on a second connection, and commits that one last. After `CREATE OR REPLACE VIEW`, that insert and every payment waited 60 s and got 55P03. The migration could never be applied.

**Cause.** Statements lock no view or function, so such DDL took the database lock. A writer therefore never outlived a change of code, and only readers were validated against one.

**Fix.** Changing a view or a function, and dropping a type, take no lock. The commit stops new writers and waits up to 0.5 s for the open ones, so that short payments still get no 40001. That wait is no edge of the wait-for graph, because an open writer may be waiting for a table that the migration has locked. A writer that remains is validated as a reader is. Its record of used code omits constraints, defaults and cascaded triggers, so it also conflicts if one of its tables can call any function.

| Option, rejected by reasoning | Why |
|---|---|
| Take the lock at the commit, and wait for it as usual | Flyway's second connection is open until then. A migration that also alters a busy table would deadlock each time |
| No wait at all | Each open interactive payment that has fired a trigger would get 40001 |
| For `ADD VALUE`, lock the tables that use the enum | Several exclusive table locks deadlock with payments that use those tables in another order |

**Regressions.** Two independent testers (models) found these in the first version.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A writer whose policy read a replaced view committed in a cycle with the migration | The binder's list of used objects omits those of stored definitions. A transaction that had only read so far had always had this gap | The binder records each view that it expands | `a_transaction_conflicts_with_a_change_of_the_code_in_its_policies` |
| A writer of a table with an enum column got 40001 | Validation took any change of code for a renamed label | Changes of types have their own version | `change_of_code_fails_no_writer_of_a_table_with_an_enum` |

**Cost.** A serializable writer that has used a function and stays open over 0.5 s gets 40001, where the DDL used to wait for it. A statement that is still running then restarts, or gets 40001 if it cannot.

**Open.** [Most changes of types](bug-new-enum-label-stops-writers.md), and those of publications, still exclude all writers.

**Tests.** `change_of_code_stops_no_writer_before_its_commit`, `commit_of_changed_code_waits_for_a_short_writer_and_deadlocks_with_none` and `open_writer_conflicts_with_a_function_that_its_write_has_run`.
