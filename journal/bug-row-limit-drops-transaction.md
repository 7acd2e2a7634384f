# A query that stopped at its row limit lost its writes and notifications

**Found by** an independent tester of clients (a model).

**Symptom.** asyncpg's `fetchrow` succeeded, but the rows and notifications of the query's function were gone.

**Cause.** A query that the compiler took for read-only was stopped by an error at the first extra row, and its transaction was dropped instead of committed. The search for writes misses some.

**Fix.** Every query whose further rows nobody can fetch ends normally at the limit, and commits like any other. It also computes no extra row.

**Test.** `a_query_that_stops_at_its_row_limit_commits_its_effects` in `crates/session/tests/simulated_cell/portals.rs`.
