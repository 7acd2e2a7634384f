# A payment that returned its locked account was refused

**Found by** an independent tester (a model).

**Symptom.** `WITH payer AS (SELECT ... FOR UPDATE), added AS (INSERT ... FROM payer) SELECT ... FROM payer` got 0A000 if the insert's `BEFORE` trigger changed the balance. 4ea0cca answered it.

**Cause.** Each reference from the main query counted as a scan after the write, although the query's rows were already stored.

**Fix.** A scan keeps the `WITH` queries through which it is reached, and does not count once one of them has its rows.
PostgreSQL locks a row only when a reader needs it, and skips it if a trigger has changed it by then. So a locking query must have been read for the write's first row, and its later locks count as reads at their positions.

**Failed attempt.** Testing only whether the rows were stored gave 15 wrong answers in 1,056 generated statements, whose locking query ran before a write that did not start with it.

A locking query that only the write reads had [an older bug](bug-write-reads-locked-row-that-trigger-changed.md).

**Test.** `main_query_reads_the_common_table_that_preceded_a_trigger`.
