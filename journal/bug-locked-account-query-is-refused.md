# A payment that returned its locked account was refused

**Found by** an independent tester (a model).

**Symptom.** `WITH payer AS (SELECT ... FOR UPDATE), added AS (INSERT ... FROM payer) SELECT ... FROM payer` got 0A000 if the insert's `BEFORE` trigger changed the balance. 4ea0cca answered it.

**Cause.** Each reference from the main query counted as a scan after the write, although the query's rows were already stored.

**Fix.** A scan keeps the `WITH` queries through which it is reached, and does not count once one of them has its rows.
PostgreSQL locks a row only when a reader needs it, and skips it if a trigger has changed it by then. So a locking query must have been read for the write's first row, and its later locks count as reads at their positions.

**Failed attempt.** Testing only whether the rows were stored gave 15 wrong answers in 1,056 generated statements, whose locking query ran before a write that did not start with it.

**Open.** If only the write reads the locking query, a row that a trigger changes before PostgreSQL would lock it is not skipped, as in `INSERT INTO entry SELECT 1 UNION ALL SELECT id FROM payer`. That is older than this fix. `answer_differs_from_postgres.py` shows it.
Logging every lock of a buffered source as a read refused the form with a subquery, but left both tested forms with `WITH` wrong, because the check ignores a `WITH` query that is not streamed. It also added a look-up to each locked row, and was reverted.

**Test.** `main_query_reads_the_common_table_that_preceded_a_trigger`.
