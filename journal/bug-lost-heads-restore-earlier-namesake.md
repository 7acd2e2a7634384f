# After the loss of a group's heads, a name restored an earlier database

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** Two databases had had one name, and both were deleted. The heads of the second one's group were lost, or its cell's whole archive. A restore to a time of the second exited with 0, and had the rows of the first.

**Cause.** A writer that found no head took the history for a new one, and skipped the removals in the cell map. Nothing then said that the second database had existed.

**Fix.** A new state records those removals, like the databases that begin and end between two rounds. Only a history that follows another one, by an adoption or a fork, skips those that precede it. It stores their number outside the heads.

**Cost.** After a cell gets its first archive, a name that it has deleted before can make the restore of a deleted namesake in another cell ask for `--time`.

**Test.** `restore::names::refuses_name_whose_successor_was_lost_with_its_heads`, in `crates/celldb/tests/operations`.
