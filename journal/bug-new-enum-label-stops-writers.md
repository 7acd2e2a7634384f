# A new enum label stopped all writers until its commit

**Found by** an independent tester (a model), with the statements that Flyway sends. 84ff84c6 has the bug too.

**Symptom.** After `ALTER TYPE ... ADD VALUE`, the tool's insert of the history row on its second connection got 55P03, so the migration could never be applied. So did the usual way to remove a label, which renames the enum and creates another.

**Cause.** Any change of a type took the database lock, because a writer with an earlier catalog cannot decode a row with a new label.

**Fix.** A change that keeps all labels commits [like a change of code](bug-code-change-stops-writers.md). A writer that stays open gets the new catalog with its next statement. It reads later rows than its catalog only when it locks a row or applies an increment. An unknown label there restarts the statement, or gives 40001 in a cursor or a commit.

| Option, rejected by reasoning | Why |
|---|---|
| A lock that only the writers of tables with an enum share | A payment would take it after other locks, and deadlock with a migration that also alters a table |
| Link each version of an enum to the next one | Databases with equal catalogs share them, and add different labels |

**Cost.** A serializable writer that has read a table with an enum column and stays open for over 0.5 s gets 40001 if that table changes. The DDL used to wait for it.

**Open.** `RENAME VALUE`, `ALTER DOMAIN`, a change of a composite type and any change of a publication still exclude all writers. An open writer holds labels as text, and has not checked or captured its earlier rows. No rule was found that lets it continue at `READ COMMITTED`.

**Tests.** `change_of_code_stops_no_writer_before_its_commit`, `waiting_statement_reads_a_label_that_was_added_during_its_wait` and `open_writer_commits_beside_a_new_label_or_gets_a_conflict`. `known_issue_change_of_a_domain_or_a_publication_stops_all_writers` shows what is open.
