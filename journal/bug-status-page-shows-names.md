# The status page showed database names to anybody

**Found by** an audit of the journal and the promises (a model).

**Fix.** Names need a token, which the command prints. It is derived from the control secret, so a bookmark survives a restart. Without it the page has what the open `/metrics` has, so existing dashboards keep working. `/health` had the same leak: the problem `move_stalled` named its database.

**Test.** `shows_busiest_database_in_status_and_on_page_without_control` in `crates/celldb/tests/operations/maintenance.rs`.

**A bug of the fix.** Its independent tester (a model) got the same token in every region from a file of `config extract`, whose placeholder for the control secret was a constant. Placeholders now have a random part, which `processes_run_without_the_control_secret` checks.
