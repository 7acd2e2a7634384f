# After a cell was rebuilt without its history, a name restored an earlier database

**Found by** a model, from a lead of the independent tester of the operator's tools (a model).

**Symptom.** A name was used in cell1, and then in cell2. cell2 was rebuilt, and its history was lost or not adopted. A restore to a time of the second database exited with 0 and had the rows of the first.

**Cause.** The cell's disks and archive are those of a cell that has just been added, so the restore assumed that it had had no databases.

**Fix.** The restore refuses a database that had ended by the target if another cell's oldest history began later than that end, by more than the tolerance. The error names a `--time` and a `--source-cell` that select it.

**Cost.** After a cell or a cell's archive is added, the restore of a database that was deleted before needs one of these options.

**Limits.** It still assumes no databases between two histories that a cell has adopted, if the location has no other. A cell without an archive has [its own rule](rollback-evidence.md#names-and-pages).

**Test.** `refuses_name_whose_successor_was_in_lost_history` in the `operations` suite.
