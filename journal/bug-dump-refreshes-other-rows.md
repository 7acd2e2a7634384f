# A loaded materialized view had other rows under row security

**Found by** an independent tester (a model).

**Symptom.** A view had been refreshed with `app.tenant = 'a'`. Its copy was empty, or had other totals, and the load exited with 0. It warned only if the number of rows differed.

**Cause.** A dump can only refresh a view. The policies then see the role and the settings of the load, and no catalog has those of the last refresh.

**Fix.** The dump has a checksum of each view whose definition, or code that it reaches, names a table or uses `EXECUTE`, if that table's policies apply to the owner of the view or of a view or `SECURITY DEFINER` function that it reaches. The first version considered only the view's own owner, as another tester (a model) showed. The load fails and names the view if its refresh gives another checksum. The policies' settings can be passed in `PGOPTIONS`.

**Cost.** Such a view also fails the load if it was merely outdated, or has a column such as `now()`. The export cannot tell the cases apart, because it runs none of the database's code. A dump may be the only copy, so `celldb_dump.accept_other_rows` loads it anyway.

**Rejected.** Leaving the view unpopulated would still exit with 0.

**Open.** PostgreSQL 15 has no `NOT VALID` foreign key on a partitioned table, so it refuses a dump with a violated one, and names the table (`known_issue_violated_key_of_partitioned_table_stops_load`). Adding the key only to the partitions would leave later partitions without it.

**Test.** `check_load_refuses_view_with_other_rows` and `check_load_refuses_view_that_another_role_filters` in `tests/migration/check_export.py`.
