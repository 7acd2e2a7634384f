# Statements that fail, although 4ea0cca accepted them

**Found by** independent testers (models). All are open, and `tests/known_issues/histories/statement_fails_unlike_postgres.py` shows them.

| Symptom | Cause | Why the earlier behaviour was not restored |
|---|---|---|
| `= ALL` over a subquery that takes advisory locks gets 0A000 | The subquery is collected into an array, and PostgreSQL stops at the deciding row | After a failed lock, 4ea0cca took the later locks too |
| A check below a `LIMIT` and a write of another row above it get 0A000 | The position of the `WITH` query's reader is unknown | Without the check, an overdraft passes |
| `DROP COLUMN` gets 2BP01 under a view with a row literal, and the view fails after `ADD COLUMN` | The literal is stored as text, whose fields are matched by position | After both statements, the view would read another column. Following the columns needs their ids in the stored definition, which is a change of format |
