# `DEALLOCATE` hid the loss of a transaction from psycopg

**Found by** the independent tester of transactions (a model).

**Symptom.** After a failover, a nested block ended with `raise psycopg.Rollback()`, and the outer block
rolled back without an exception. Under load, 4 of 1,078 confirmed payments were lost.

**Cause.** [The earlier fix](bug-commit-of-lost-block-reports-no-error.md) exempted only savepoint statements from the 40001
of a lost block. If psycopg has prepared a statement, it also sends `DEALLOCATE ALL` and only logs its error.
`psycopg.Rollback` then reaches the outer block, which sends `ROLLBACK`, not `COMMIT`.

**Fix.** `DEALLOCATE` succeeds in a lost block, which stays lost. Neither the memory quota nor the limit on portals
refuses the unnamed statement or portal of a short `ROLLBACK`, `COMMIT`, savepoint statement or `DEALLOCATE`.

**Other messages.** In psycopg 3.3, the path has only `ROLLBACK TO`, `RELEASE`, `DEALLOCATE`, Close and Sync. The last two
already succeeded in a lost block. Django 5.2 suppresses the errors of the same messages. SQLAlchemy 2.1 and asyncpg 0.32
raise the error of a rollback to a savepoint.

**Tests.** `commit_reports_a_lost_transaction_after_statements_whose_errors_drivers_ignore`, which expected 40001 for
`DEALLOCATE`, and `an_exhausted_quota_allows_the_parse_and_bind_of_a_rollback_to_a_savepoint`.
`transaction_fails_every_statement_after_takeover_until_rollback` still expected no error for `COMMIT`, and now expects 40001.
