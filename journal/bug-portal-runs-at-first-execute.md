# A portal read its rows and names at its first Execute

**Found by** an independent tester of clients (a model).

**Symptom.** An asyncpg cursor returned no rows after a later `DELETE`, and read or deleted from another schema's table after `SET search_path`.

**Cause.** A portal held only its statement and parameters.

**Fix.** It holds the plan of its Bind. Before a statement that could change rows, each bound query runs into its spool. A query with side effects per row still runs at its Execute, because it must compute no row that is not fetched.

**Test.** `a_portal_has_the_rows_and_the_names_of_its_bind` in `crates/session/tests/simulated_cell/portals.rs`.

**A second find.** The independent tester of ledgers (a model) found that a query with a writing function still saw rows that changed between its Bind and its Execute, and that the early run read settings, `currval` and the tables of volatile functions too early, which 4ea0cca did not. PostgreSQL takes the snapshot at the Bind and evaluates at the fetch.

**Its fix.** One run sees one state, so it is right if either group of inputs is unchanged. The transaction tracks the tables that change after the Bind, and the early run records what it reads. The first fetch keeps that run, repeats it, or fails with 0A000 if both groups have changed. A query with side effects has no early run, so a change of its tables is enough for the error. A snapshot per portal, with the transaction's earlier writes, would give an answer in these cases too. It was not attempted.

**Cost.** Changes are tracked by table, so the error also follows a write to other rows, where the result was right before. `tests/known_issues/histories/bound_portal_is_refused_after_change.py` shows the error.

**Tests.** `a_portal_has_the_session_state_of_its_first_fetch` and `only_the_volatile_functions_of_a_portal_see_changes_after_its_bind`.
