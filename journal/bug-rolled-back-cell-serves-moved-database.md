# A cell that is rolled back serves a database that has left it

**Found by** a model, from a lead of the independent tester of the operator's tools (a model).

**Symptom.** Every node of the source returned to a snapshot from before a move. The old URL served the old rows, the new URL the current ones, and `status` was healthy. With a control that had not been restarted, `db delete` did not return within 120 s. By the code, it selects the destination's copy.

**Cause.** The forward and `MovedTo` are only on the source's disks.

**First verdict.** The source's disks are exactly those of a cell that was stopped before any move. A cell must serve without control, other cells and the archive, so nothing that it may wait for tells the two apart. Control could quarantine the old copy later. That was not tried: it leaves the time before, and a rollback also revives deleted namesakes, which the LSN offsets do not order.

**Fix.** The cell [acts on the evidence](rollback-evidence.md) that it has without waiting for it.

**Test.** `rolled_back_cell_serves_moved_database.py`.
