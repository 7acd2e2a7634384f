# A withdrawn change of members pauses its group for 2 s

**Found by** the independent tester of client histories (a model).

**Symptom.** Statements took 2.1 s longer, without an error, when a log node returned just after `replace_delay_ms`.

**Cause.** The replacement was announced for 6 s after it was last planned, also by a node that had lost the map. The group's owner replied and held new transactions for 2 s, for a change that never came.

**Fix.** Only the map's owner announces, and only for 0.5 s after the last request. A rebalance is announced until its next step is planned.

**Second fix.** The first had no message that withdraws an announcement, so an owner that became idle within 1.5 s of the last request still held its group for 2 s. Pausing a log node for 2 to 3 s with `replace_delay_ms = 1000` delayed 12 transactions of 4 s in 47 rounds, against 27 in 49 before. Transactions of 0.4 s did not gain: 12 in 40 rounds, against 4 in 21. The map's owner now sends `WithdrawChange` 0.5 s after the last request, unless it has granted the change. The hold then ends at once, after at most 0.6 s. Those rounds were not repeated.

**Test.** `change_that_is_no_longer_requested_is_not_announced` and `withdraws_change_that_was_never_granted` in `celldb-replication`.
