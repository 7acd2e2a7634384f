# Plans and abandoned uploads exhausted compute nodes, and a neighbour was blamed

**Found by** the independent tester of overload (a model).

**Symptom.** Traced queries on a view of 120 tables kept 330 kB each, counted as 5 kB. Uploads of disconnected clients stayed for 30 s. The watchdog quarantined a busy tenant for another's memory.

**Cause.** The plan cache measured a plan by its text alone. Closing a session did not remove its upload. The watchdog attributed growth to whichever database had the thread at a sample, which measures CPU time.

**Fix.** A plan counts by its SQLite text too, in which views are expanded, and each generation of the cache counts its catalogs. An upload ends with its session, so the gateway's charge bounds it. The allocator counts what each request keeps, and growth goes to a database that has allocated half of it; sampling remains for SQLite's allocator and for memory that is touched later.

**Cost.** One thread-local test per allocation, which was not measured.

**Test.** `counts_the_views_and_the_catalogs_that_plans_keep` in `crates/sql/tests/compiler/plan_cache.rs`, the tests of `crates/session/src/allocation.rs` and `crates/compute/src/watchdog/memory.rs`, and `an_upload_ends_with_its_session` in `crates/session/tests/simulated_cell/load_limits.rs`.
