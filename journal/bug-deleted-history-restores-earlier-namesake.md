# After an adopted history was deleted, a name restored an earlier database

**Found by** a model, from a lead of the independent tester of the operator's tools (a model).

**Symptom.** A name was used in cell1, and then in cell2. A restore to a time of the second database exited with 0 and had the rows of the first, in three cases:

1. cell2 was rebuilt, and its adopted history's directory was deleted, as the manual advises.
2. cell2 had no archive, and deleted over 32 more databases of that group. Turning the archive on afterwards led to a refusal.
3. cell2 was rebuilt, and its history was lost or not adopted.

**Cause.** A missing history counted as an empty one. The cell map keeps 32 names for each group, and only an archiver noticed that it had dropped some.

**Fix.** A history that an identity lists and the catalog lacks may have had any name until the first history that adopted it began. A restore also compares the names that the map has dropped with those that the archive has recorded.

**Cost.** In these cases, the restore of a deleted database asks for `--time` or `--source-cell`. After over 32 deletions in one group, it does so until the next round.

The third case has [its own fix](bug-lost-history-restores-earlier-namesake.md).

**Tests.** `refuses_name_whose_successor_was_in_deleted_history` and `refuses_name_that_cell_without_archive_has_dropped_from_its_map` in the `operations` suite.
