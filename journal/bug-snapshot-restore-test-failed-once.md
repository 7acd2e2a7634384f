# A test of old snapshots failed once

**Found by** a test run whose output was not kept: `treats_cell_on_old_snapshots_as_new_incarnation` failed.

**Not reproduced,** in 207 runs on a machine with 3 to 12 runnable threads per core.

| Build | Disturbance | Runs |
|---|---|---|
| Test build of 2881642d | None | 60 |
| | Up to ten processes at a time paused, for up to 0.3-3 s | 72 |
| | Half or all of the processes paused together, for up to 0.5-3 s | 27 |
| Release builds of 2881642d and 84ff84c6 | None, or four processes at a time paused for up to 0.6 s | 48 |

**Candidates,** by reading. Neither would be a defect of the cell, so the test is unchanged.

- It requires that no client is admitted after the rollback. Gateways wait for the comparison with the archive [for only 3 s](../docs/rollbacks.md#evidence), so a longer stall of the archivers fails it with "the cell has admitted a client".
- It takes the first error of `db list --archived` for the one that names `archive adopt`.
