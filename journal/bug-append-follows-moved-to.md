# A drain during a cutover let the source serve again

**Found by** an independent tester (a model) that checked clients' records under faults.

**Symptom.** A drain overlapped a move's cutover while the holder of an advisory lock disconnected. The source then served beside the destination, and all 20 payments that it acknowledged were lost.

**Cause.** The drain had closed the database, but kept its handle to correct the session count of the migration marker. That header was appended after `MovedTo`, and replaced its page. Each caller checked for itself whether it could still append, and this one did not.

**Fix.** `GroupLog::append_commit` takes an `AppendRight`. A database has one valid right per epoch. Opening it, importing into it and the last pass of a move each revoke the previous one. `MovedTo` and a deletion seal the database, so no later right is valid. The raw append is private.

**Rejected.**
- A check in `correct_session_count` would leave the next caller unprotected.
- A set of ended databases alone would still let a closed handle append between the last pass and `MovedTo`, or beside a reopened database.
- Making the cutover wait for the drain orders these two callers only, and lengthens the pause.

**Cost.** One hash lookup per commit. If the correction is refused, the next owner waits up to 5 s for the session that has left.

**Test.** `only_newest_right_of_unsealed_database_is_valid`, and `tests/known_issues/records/drain_during_cutover_loses_commits.py`.
