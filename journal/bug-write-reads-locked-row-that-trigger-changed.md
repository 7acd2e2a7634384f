# A write read a locked row that its trigger had changed

**Found by** a model, in a comparison with PostgreSQL 15.

**Symptom.** `INSERT INTO entry SELECT payer FROM request JOIN account ... FOR UPDATE` posted twice for one payer, if the `BEFORE` trigger changed the account. PostgreSQL locks each row when the insert needs it, and skips one that the statement has changed.

**Cause.** The source ran to its end, with all its locks, before the first trigger.

**Fix.** Each lock is recorded by rowid with the source row that it has produced. The write gets 0A000 when it reaches a source row whose locked row an earlier trigger has changed. A row that a condition rejects does not count. A locking `WITH` query is read row by row where it is the first item of `FROM`.

**Cost.** An insert of 20,000 locked rows with a writing trigger takes about twice as long.

**Failed attempt.** Logging every lock as a read left the forms with `WITH` wrong, because the check ignored a query that is not streamed. It also added a look-up to each locked row.

**Open.** A locking `WITH` query with several references, and a locking query that SQLite materializes for a join, have no known position. A refusal would include transfers that lock both accounts and are right. `answer_differs_from_postgres.py` shows the former.

**Test.** `refuses_locked_row_that_a_trigger_has_changed_before_its_lock`.
