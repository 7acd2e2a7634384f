# A rollback during an archive outage mixed two timelines

**Found by** the developers (models), as a limit of the design; the independent tester of backups (a model) reproduced it.

**Symptom.** All log nodes were rolled back while the store was down. After enough commits and takeovers, the archive continued its history, and a restore had one row of each timeline.

**Cause.** The head's epoch conflicts only with the log's newest one, and later takeovers remove that conflict.

**Fix.** A head has the LSN and checksum of its last record that is no marker. A new writer reads the log from there to the cursor, and expects that record and then only markers. Log nodes have those records unless this log's archiver has confirmed them, or a gap follows, which no restore crosses.

**Test.** `restore::identity::notices_old_snapshots_whose_log_has_passed_head_during_outage`, in `crates/celldb/tests/operations`.

## A clone that writes first

A cell is stopped, its disks are copied, the copy runs with the same archive, and then the original. The original finds commits that it lacks, and becomes a new incarnation. Its backups used to stop until an adoption.

No node can tell which side is the original: the disks, the configuration and the archive are byte for byte those of a cell that ran, and was then rolled back to snapshots. But either cell needs backups.

**Fix.** The cell starts a history of its own beside the old one, once no head of that is newer than the time tolerance. The new name contains a hash of the old one, so the one change of the map that renames the history also records its parent, in the existing format. `ArchiveUnusable` keeps firing, and a restore that may need the old history fails, until an adoption. `treats_cell_on_old_snapshots_as_new_incarnation` and `starts_fork_only_once_its_parent_has_no_writer` show it.

**Cost.** A clone that runs while the original is down writes a directory to the original's location. With two unrelated histories there, a cell that does not answer can be restored only after an adoption. Before, that restore took whichever side had written first.

**While the first writer runs,** the other cell used to wait. That is also the state of a clone beside production, which must write nothing there, and the two have the same bytes. `accept-state` cannot decide it either, since both need that command.

Their addresses differ, though. A cell whose log continues a history now adds a digest of its log nodes' addresses to the object `sites`. A cell that has left the history starts its own at once if it is listed there, and another site has followed it. A late clone is never listed, and one with the original's addresses is the last entry, so both still wait. `starts_fork_beside_a_writer_only_if_that_has_superseded_it` and `running_clone_pauses_backups.py` show it.

**What remains.** The original still counts as rolled back. It also still waits if the clone has the same addresses in another network, until `celldb archive adopt --cell CELL`.
