# A new enum label stopped all writers until its commit

**Found by** an independent tester (a model), with the statements that Flyway sends. 84ff84c6 has the bug too.

**Symptom.** After `ALTER TYPE ... ADD VALUE`, the tool's insert of the history row on its second connection got 55P03, so the migration could never be applied. So did the usual way to remove a label, which renames the enum and creates another.

**Cause.** Any change of a type took the database lock, because a writer with an earlier catalog cannot decode a row with a new label.

**Fix, for the renaming only.** A change that leaves the labels as they are commits [like a change of code](bug-code-change-stops-writers.md).

**Failed attempt.** `ADD VALUE` committed in that way too. A writer reads later rows than its catalog only when it locks a row or applies an increment, and a label that it could not decode there restarted the statement. Another independent tester (a model) found two regressions, so this was undone:

- A composite value stores its label as text, and decodes with any catalog. An upsert that had waited for such a row failed with 22P02 when it computed an index key. Any later use of the value can do the same, so there is no single point at which to restart.
- An open writer that had [seen the label rejected](bug-rejected-value-permits-cycle.md) committed in a cycle with the migration.

| Option, rejected by reasoning | Why |
|---|---|
| A lock that only the writers of tables with an enum share | A payment would take it after other locks, and deadlock with a migration that also alters a table |
| Link each version of an enum to the next one | Databases with equal catalogs share them, and add different labels |

**Open.** `ADD VALUE`, `RENAME VALUE`, `ALTER DOMAIN`, a change of a composite type and any change of a publication still exclude all writers. Those hold labels as text, and have not checked or captured their earlier rows. No rule was found that lets them continue at `READ COMMITTED`.

**Tests.** `change_of_code_stops_no_writer_before_its_commit`. `known_issue_change_of_a_domain_or_a_publication_stops_all_writers` shows what is open.
