# A portal read its rows and names at its first Execute

**Found by** an independent tester of clients (a model).

**Symptom.** An asyncpg cursor returned no rows after a later `DELETE`, and read or deleted from another schema's table after `SET search_path`.

**Cause.** A portal held only its statement and parameters.

**Fix.** It holds the plan of its Bind. Before a statement that could change rows, each bound query runs into its spool. A query with side effects per row still runs at its Execute, because it must compute no row that is not fetched.

**Test.** `a_portal_has_the_rows_and_the_names_of_its_bind` in `crates/session/tests/simulated_cell/portals.rs`.

**Not fixed.** The independent tester of ledgers (a model) found that a query with a writing function still sees rows that change between its Bind and its Execute, and that a query which runs early reads settings and calls volatile functions early. PostgreSQL takes the snapshot at the Bind and evaluates at the fetch. That needs a snapshot per portal that includes the transaction's earlier writes, which was not attempted. `tests/known_issues/histories/bound_portal_runs_at_other_time.py` shows both.
