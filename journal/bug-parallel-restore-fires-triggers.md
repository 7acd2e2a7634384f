# `pg_restore --jobs` fired triggers for the restored rows

**Found by** an independent tester of a platform's applications (a model).

**Symptom.** 1,000 payouts became 2,000 in 26 of 60 restores of a `pg_dump` of celldb, with status 0.

**Cause.** `pg_depend` lacked the automatic dependencies, so the archive did not make a trigger, an index or a constraint wait for its table's rows.

**Fix.** `pg_depend` lists every edge of the catalog's graph, in PostgreSQL's form.

**Test.** `list_archive_dependencies` in `tests/migration/compare_migration.py` compares what each entry waits for in the archives of both servers.

**A bug of the fix,** found by an independent tester of upgrades (a model). During an upgrade, the previous release's `db export` took each index for a sequence, and its dump did not load. Sessions of operators' commands therefore do not get the new rows. `check_previous_export_finds_only_sequences` shows it.
