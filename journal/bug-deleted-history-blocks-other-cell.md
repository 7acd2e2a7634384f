# The deletion of an adopted history blocked the recovery of another cell

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** A rebuilt cell had no database, and its adopted history was deleted. From then on, the restore of every deleted database was refused, and so was `db list --archived` of another lost cell.

**Cause.** A [missing history](bug-deleted-history-restores-earlier-namesake.md) may have had any name until the adopting one began. That start was estimated by the oldest database, and was the present without one.

**Fix.** A group's head records the time of its first round, as the end of the tolerance zero. That needs no new format, and no reader's result changes. A head of an earlier release is [dated otherwise](bug-upgrade-refuses-deleted-database.md).

**Test.** `restores_name_that_ended_after_deleted_history_of_cell_without_databases` in the `operations` suite.
