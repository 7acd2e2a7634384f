# The import's checks refused sources that celldb can serve

**Found by** an independent tester (a model) of the operator's tools. The first and the last were regressions.

| Source | Cause | Fix |
|---|---|---|
| `EXECUTE` with `= ANY($1)`, or `'area(s)'` in its `USING` | Each word before a parenthesis, in any string of the body, was probed as a function | Only strings that reach an `EXECUTE` count, directly or through variables. Keywords, types and table names do not |
| A materialized view that divides by `count(*)` | The trial of the definitions refreshed it while the tables were empty | Refreshes run once, after the rows |
| One whose function names a table without a schema | The dump had emptied `search_path` | They run with the application's path |
| One that reads another through a function | No catalog has that dependency | A refresh that meets an unpopulated view is tried again later. A cutover empties all views first, so none reads old rows |
| A view that calls `pg_terminate_backend` | The scan of the views ran in the import's session | It is the last step, and has its own connection, which it opens again |

Skipping views by the names of their functions would miss calls inside other functions.

**Test.** `dynamic_keywords_and_arguments`, `materialized_views` and `view_that_ends_sessions` in `tests/migration/check_import.py`, `check_cutover_refreshes_materialized_views`, and `finds_calls_only_in_text_that_reaches_execute`.
