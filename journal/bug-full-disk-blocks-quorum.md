# With a zone down, one full disk stopped writes

**Found by** an independent tester (a model) of replication.

**Symptom.** 4 of 6 databases got 53100 for as long as it was observed, although the full node's zone had a spare. Killing that node would have ended it.

**Cause.** The node answered probes and rounds, so no owner demanded a repair.

**Fix.** The planner replaces full members if the others have no write quorum, a spare is below three quarters of its log and has room for the pages, and a current page replica remains.

**Rejected.** Counting a full node as unreachable in every view would also keep a repair from reading its log, and would move replicas in a cell that is full everywhere.

**Test.** `spare_replaces_full_member_only_if_that_blocks_the_quorum`.
