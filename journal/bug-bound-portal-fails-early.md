# The early run of a bound portal raised errors, kept old values and took locks

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A cursor on `current_setting` failed at its Bind, although the setting was set before its fetch | The error of the [early run](bug-portal-runs-at-first-execute.md) failed the transaction | The run has a savepoint. The first fetch repeats it if its inputs have changed, and otherwise raises its error |
| A volatile function below a `STABLE` one returned the value of the Bind. A query with both kinds got 0A000 | Tables were attributed by the functions that the query itself calls | A table counts as read at the fetch if a volatile call is running when it is opened |

**Cost.** Each early run adds a savepoint and its release to the transaction's history. An error that PostgreSQL raises while it plans, such as `1 / 0`, also waits for the fetch.

**Open.** `FOR UPDATE` takes its locks at the early run, so another writer waits where PostgreSQL lets it pass. Two designs were rejected without being built.
Running at the fetch, as 4ea0cca did, returns rows that were committed after the Bind. Checking that run against the table's commits gives 0A000 on any busy table.
`tests/known_issues/histories/bound_portal_fails_or_locks_early.py` shows the wait.

**Tests.** `a_portal_raises_the_error_of_its_query_at_its_first_fetch`, `a_portal_has_the_session_state_of_its_first_fetch` and `only_the_volatile_functions_of_a_portal_see_changes_after_its_bind`.
