# Unrelated DDL stalled a `COPY`

**Found by** the independent tester of histories (a model).

**Symptom.** A serializable `COPY` of 12,000 rows took 8.3 s instead of less than 1 s while another connection created and dropped a temporary table.

**Cause.** Each row of a `COPY` is a statement. After a schema change, the engine compiled the plan again for each later row, and for each earlier row in every replay. Once a replay outlasted the interval between schema changes, the next row caused another one.

**Fix.** A transaction caches its last recompilation, keyed by the identity of the plan and the catalog. A schema change still causes a replay with all its checks, and `replay_bytes` still decides when the transaction queues for pinning. Statements that alternate between plans are still compiled one by one.

**Test.** `repeated_statement_shares_its_plan_after_unrelated_ddl` in `crates/engine/tests/transactions/serializable.rs`.
