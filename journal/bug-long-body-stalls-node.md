# Long bodies and many settings stalled a compute node, and compilation was not charged

**Found by** the independent tester of overload (a model). A probe with 23 kinds of large statements found the siblings.

**Symptom.** A `DO` block with 500,000 assignments, or `set_config` of 20,000 names, stalled the node's other databases for up to seconds. The block took 984 MB that no limit counted.

**Causes and fixes.** The times are the longest poll in a build for tests, in one run each on a loaded machine.

| Case | Cause | Fix | Before | After |
|---|---|---|---|---|
| `DO` with 500,000 assignments | The plan copied the body's tree, and freed both copies on the event loop | The tree is shared and freed on another thread. A long text is parsed on a worker | 239 ms | 1 ms |
| A function with 200,000 | Saving copied its tree. Loading a catalog parsed it outside `run_preemptible` | Shared likewise. Loading yields | 459 ms | 8 ms |
| A function that returns 3 million rows | They were copied and freed without a yield, and lost their charge | A row buffer counts steps, and is itself the result | 798 ms | 44 ms |
| 1,500 aggregates over 256 grouping sets | Comparing all pairs and copying the tree counted no steps | Both do | 515 ms | 23 ms |
| `set_config` of 20,000 names | Each call copied and measured all settings | They are copied on write, with a running size | Not measured | 10 ms for a neighbour's `SELECT 1` |

The parser and the binder now charge an estimate of their trees to the database, and so does a running `DO`. A refusal acts like a cancellation: the plan cache keeps errors, and checks of stored definitions ignore them, so an ordinary error would have outlived its cause.

A compilation on a worker checked its cancellation only once in 256 allocations, which could take seconds. It now checks at each one (`cancelled_compilation_fails_at_its_next_allocation`).

**Cost.** A session can have at most 32,768 setting names. Without the quadratic time, 1 MiB of short names would take many times that in memory.

**Not fixed.**

- A bound tree holds `Rc` values, so no other thread can free it, and a cache may be borrowed while it is dropped, so that cannot yield. That takes 0.3 s for 17 views that each read the previous one twice, and 66 ms for 500,000 rows of `VALUES`.
- A plan is not charged while it runs.
- Indexing the rows that one statement has inserted takes 70 to 145 ms per million.
- 100,000 `AND` conditions ran 16 s past their cancellation, on a worker. SQLite compares all pairs of constants there, and rarely allocates. Its version 3.55 has no flag that turns this off.

**Tests.** `long_bodies_and_their_results_yield` and `compilation_is_charged_and_its_refusal_is_not_cached` in `crates/engine/tests/large_inputs`, and the tests of `crates/session/src/settings/mod.rs`.
