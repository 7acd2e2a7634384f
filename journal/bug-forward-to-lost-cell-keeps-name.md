# A forward into a lost cell kept its name for ever

**Found by** the independent testers of operations and of backups (models).

**Symptom.** After a cell was rebuilt from empty disks, a database that had once been moved into it could not be restored under its name, and no command freed the name.

**Cause.** Control took a map that lacked a forward's target for an outdated one. The same assumption kept the copy of a move whose source was lost. A rebuilt cell also repeats identifiers, so a chain could lead on to another database, and `Prepare` could take over another database's copy.

**Fix.** An entry that looks obsolete makes control read the other cell's map by quorum. A forward is written after its activation and a copy after its `Begin`, so a map that is read after the entry and lacks the database proves that it is gone. Targets are compared by name, and copies by their credentials. If the destination is lost between `MovedTo` and the activation, `db move --cancel` gives the database up; the cell does not do so by itself, since the destination's real disks may return.

An incarnation in each forward was the alternative. It needs a new format, and the forwards that are already stored would have none.

**Test.** The generated histories in `crates/control/src/move_cleanup/tests.rs`, and `frees_name_of_database_that_was_moved_into_lost_cell` in `crates/celldb/tests/operations/outdated_maps.rs`.
