# Another session dropped a live temporary table

**Found by** the independent tester of clients (a model).

**Symptom.** A temporary table vanished, and the next `DELETE` emptied the permanent table that it had hidden. `DROP SCHEMA` also accepted another session's temporary schema.

**Cause.** DDL first drops the temporary schemas of ended sessions. It listed them before it waited for the other DDL, during which a listed session could create its schema again. The removal was an ordinary `DROP SCHEMA`, so clients could run it too.

**Fix.** The list is made again once the transaction excludes all other DDL. Only a statement that the server has built may drop another session's schema; a client gets 42501, also inside `DO`.

**Test.** `ddl_on_an_old_snapshot_keeps_the_temporary_table_that_another_session_has_created_since` and `a_client_cannot_drop_the_temporary_schema_of_another_session` in `crates/session/tests/simulated_cell/session_state.rs`.
