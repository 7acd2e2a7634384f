# A failed cell delayed every deletion in the others by 3 s

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A database's former cell was down, and its password was rotated. Each deletion, move or rotation of any other database then took 3 s more.

**Cause.** These requests end with the cleanup of the whole region's forwards, which waited for the failed cell each time.

**Fix.** A request's cleanup skips an [unresponsive](bug-failed-cell-blocks-control.md) cell, unless a forward or an unfinished copy of the request's own databases is in that cell or leads there. The periodic cleanup still tries every cell.

**Rejected.** If every request skipped such a cell, a rotation could return while a slow former cell still accepted the old password. So that rotation still waits up to 3 s.

**Test.** `outdated_forward_of_failed_cell_does_not_delay_unrelated_deletions`.
