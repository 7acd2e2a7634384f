# A blocked move between groups repeated without bound, and unseen

**Found by** a model, as a suspicion that a run on real processes confirmed.

**How it showed.** Two growing databases of one group each held an advisory lock. In 150 s, the owner began three moves and aborted two.

**Cause.** Every change of the group's size started another attempt, and no command waits for an automatic move to print its reason.

**Fix.** `status` lists the aborted moves out of groups that are still too large. An owner repeats one after an hour at the earliest, not while the database holds an advisory lock, and makes at most five attempts. The same run now begins one move.

**Rejected.** Forcing the move would end a lock without any operator's request. A problem of the node would keep the cell `degraded` for as long as a tenant holds its lock.

**What remains.** The group stays too large while the lock is held. The attempts are counted in memory, so another owner starts again.

**Tests.** `reports_aborted_move_out_of_oversized_group` in the `operations` suite, and `bounds_attempts_after_aborted_move` in `celldb-compute`.
