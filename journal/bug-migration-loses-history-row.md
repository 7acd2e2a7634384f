# A migration commits without its history row

**Found by** an independent tester (a model), who replayed Flyway's steps in JDBC. Flyway itself was not run. 84ff84c6 does not have the bug, and neither does PostgreSQL at `SERIALIZABLE`.

**Symptom.** The tool looks for its history table in `pg_class` and `pg_namespace`, runs the migration on a second connection, commits that, and then commits the history row. That gets 40001, so the next run multiplied each balance by 100 again. Of 32 kinds of migration, 6 did this. At `READ COMMITTED` none did.

**Cause.** A writer's queries of the catalog are validated by `RecordedQuery::has_equal_results`, which compares whole rows. It thus sees `relacl` and `nspacl`, which the query does not use, and the rows of `pg_namespace` that its conditions reject.

**Open.** No fix has been tried. Recording the used columns and the scan's filter with the query should keep the transaction serializable and end these conflicts.

**Test.** `migration_loses_history_row.py`, which is expected to fail.
