# `accept-state` excluded the only copies of a group's pages

**Found by** an independent tester (a model) of replication.

**Symptom.** Zone a and c1 were absent, and b1 had lost its `pages/`. The command exited with 0. The group never answered, and the intact disks were refused when they returned.

**Cause.** It counted logs only, including those of retired replicas, and skipped a group that no running node had.

**Fix.** For each group it requires three members, and pages that the stored records continue. Log nodes now load their pages after 1 s without a cell map, and report their LSNs and the ranges of their records in format version 8.

**Cost.** It refuses more often, and one group without pages keeps the whole cell waiting.

**Test.** `requires_three_members_and_pages_that_their_logs_continue`.
