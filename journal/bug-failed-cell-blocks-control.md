# A failed cell blocked control's work in the others

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** If the cell with the most room was down, every creation without `--cell` failed. With 200 API clients that repeated requests for that cell, a rotation in a healthy one took 12 s.

**Cause.** Control discarded the result of its periodic refresh of each cell. A request for a failed cell kept one of 64 shared permits for 15 s.

**Fix.** A cell is unresponsive from a failed periodic refresh to the next successful one. It gets a new database only if no other has room. At most 32 requests wait for such cells, and the others fail at once, also those that were already waiting.

**Rejected.** Refusing every request for an unresponsive cell would fail the commands that now outlast a failover of its map.

**The first 4 s.** The periodic refresh needs that long to notice, and creations still went to the failed cell meanwhile. Control now reads the map of each cell that it has chosen before it sends anything, and chooses again if that takes 2 s. Concurrent creations share the read. It costs one quorum read, and only if control has a choice.

**Test.** `failed_cell_gets_no_new_database_and_leaves_permits_for_other_cells`.
