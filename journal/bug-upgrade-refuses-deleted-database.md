# After an upgrade, the restore of a database that was deleted before it was refused

**Found by** the independent tester of the changes to the restore (a model).

**Symptom.** Two cells had archived since their common start, but cell2 was empty, or got its first database late. After the upgrade from 4ea0cca, the restore of a deleted database of cell1 failed with "the archive of cell2 starts after this one ended".

**Cause.** A regression of [the fix for lost histories](bug-lost-history-restores-earlier-namesake.md). Heads of earlier releases have no start time, and the estimate was the oldest database or the present.

**Fix.** Only the first round of a group records a start time. A restore dates other groups by the store's time of their history's `identity`, which is written at its start. A history that began in format 1 had no identity then, and never counts as later.

**Limits.** For a history of an earlier release, the check relies on the store's clock. A copy of the archive that resets the objects' times brings the refusal back, as does an adoption of no history. `--time` and `--source-cell` still select the database.

**Test.** `dates_history_of_earlier_release_by_its_identity` in `celldb-archive`.
