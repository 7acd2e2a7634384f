# A dump had the definitions of one commit and the rows of another

**Found by** three independent testers (models).

**Symptom.** Beside a migration, `pg_dump` and `db export` exited with 0 and lacked rows, or loaded 19.99 as 1999.00. A writer that summed the tables of `pg_tables` committed 70 of 100. A cursor and a query read different tables under one name, and a reader with an advisory lock and a cursor got two balances.

**Cause.** The snapshot moved until a table was scanned, and afterwards whenever no scan objected. Queries of the system catalogs, pruned scans and cursors that had not been fetched were no scans.

**Fix.** Every query fixes the snapshot, and what moves it afterwards is validated: see [one state per statement](one-state-per-statement.md).

**Test.** `any_query_fixes_the_snapshot`, `a_writer_conflicts_only_with_ddl_that_changes_its_catalog_query`, `a_cursor_keeps_its_tables_and_the_snapshot_of_a_reader` and `passes_seeds_with_catalog_reads_cursors_and_policy_changes`.
