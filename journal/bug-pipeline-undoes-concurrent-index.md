# An error in a pipeline undid `CREATE INDEX CONCURRENTLY`

**Found by** the independent tester of the core (a model).

**Symptom.** The client had received the command tag, but a later failure before the Sync removed the unique index.

**Cause.** The implicit transaction committed only at the Sync. PostgreSQL commits at once after a statement that cannot run in a block.

**Fix.** Such a statement commits when it completes.

**Test.** `a_later_error_in_a_pipeline_keeps_a_concurrent_index` in `crates/session/tests/simulated_cell/portals.rs`.
