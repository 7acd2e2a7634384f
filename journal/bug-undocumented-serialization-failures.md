# 40001 where the manual ruled it out

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| At `READ COMMITTED`, a locking cursor failed after 16,384 key changes of other rows | One discarded move hid all rows of its table | It uses the record of discarded ids that increments already had | `discarded_moves_hide_only_the_rows_that_they_may_have_moved` |
| A transaction in one round trip was not run again if it had closed its own cursor | Any `CLOSE` dropped the restart point | Only that of a cursor held from an earlier transaction does | `a_transaction_that_closes_its_own_cursor_runs_again` |
| A reader with an open cursor failed after a function had taken an advisory lock and then read | The statement that takes a lock was exempt from the rule that keeps such a reader's snapshot | The exemption is gone | `a_cursor_keeps_the_snapshot_of_a_statement_that_locks_and_then_reads` |
| At `READ COMMITTED`, a block that had called `setval` failed at its DDL, if another session had created a temporary table | DDL needs the newest catalog, and `setval` forbade any restart | It restarts for that alone, unless another session has seen the value | `ddl_after_setval_restarts_unless_another_session_has_seen_the_value` |
| A foreign key check failed at the commit, after 8 MiB of other commits and the deletion of another parent | The check reads a later state than a frozen snapshot. Without the history, a rescan of the snapshot and of the newest state cannot tell what it saw in between | The statement validates such a table at its end, while that state is still the newest | `key_check_without_history_ignores_the_removal_of_another_parent` |

Two other designs for the last row were rejected by reasoning. Keeping each observed state open would retain more page versions for each check. Trusting the `FOR KEY SHARE` lock would miss a check that found no row, or whose lock a savepoint has released.

**Cost.** That validation runs only if the table has changed between the snapshot and the read, so never in a transaction that runs without a pause. The commit then starts from where it has ended.

**Open.** A row between two integer keys whose moves were discarded still fails, as docs/transactions.md says. So does a key check in a transaction with over 256 reads of the parent table, or if the 8 MiB are committed during its own statement. `known_issue_locking_cursor_fails_between_many_changed_keys` and `known_issue_key_check_fails_after_many_reads_of_its_parent` show the first two.
