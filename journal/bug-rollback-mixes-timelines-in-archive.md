# A rollback during an archive outage mixed two timelines

**Found by** the developers (models), as a limit of the design; the independent tester of backups (a model) reproduced it.

**Symptom.** All log nodes were rolled back while the store was down. After enough commits and takeovers, the archive continued its history, and a restore had one row of each timeline.

**Cause.** The head's epoch conflicts only with the log's newest one, and later takeovers remove that conflict.

**Fix.** A head has the LSN and checksum of its last record that is no marker. A new writer reads the log from there to the cursor, and expects that record and then only markers. Log nodes have those records unless this log's archiver has confirmed them, or a gap follows, which no restore crosses.

**Test.** `restore::identity::notices_old_snapshots_whose_log_has_passed_head_during_outage`, in `crates/celldb/tests/operations`.

## Not fixed: a clone that writes first

A cell is stopped, its disks are copied, the copy runs with the same archive, and then the original. The original finds commits that it lacks, becomes a new incarnation, and raises `ArchiveUnusable`.

No node can tell this from a legal history: the disks, the configuration and the archive are byte for byte those of a cell that ran, and was then rolled back to snapshots. There the history rightly stays with the first run. Archiving to a new history without an adoption would also let a clone of production write to production's location. Nothing is lost or mixed: `celldb archive adopt --cell CELL` without a history starts the original's backups again.
