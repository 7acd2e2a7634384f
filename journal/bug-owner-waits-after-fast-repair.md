# A fast change of members caused a needless takeover

**Found by** CI: in `rebalance_keeps_transactions_and_session_locks`, a session lost its advisory lock and got 08007.

**Symptom.** A repair began and ended within 20 ms. The owner resumed 0.3 s later, and its successor fenced it 26 ms after that.

**Cause.** The owner never saw the repair's own generation, only the one after it. It took that for another node's takeover
and waited 0.3 s for reports, which is as long as the successor waits for it.

**Fix.** The start of the generation after a repair also counts as that repair, so the owner resumes at once.

**Limit.** An owner that gets the new map 0.3 s after its successor can still lose the group. One that has missed two separate changes, and has stale reports, may fence another owner once.

**Test.** `resumes_at_once_after_a_repair_whose_first_map_it_has_missed` in `celldb-replication`.
