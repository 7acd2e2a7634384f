# Forked replicas in a serving cell needed a second `accept-state` (open)

**Found by** an independent tester (a model), in five runs of five.

**Symptom.** A whole zone returned to a serving cell with forked replicas. `accept-state` succeeded, but the cell recorded the rollback again at once and discarded no fork. A second run discarded them, in two runs of two. No commit was lost, and `status` kept failing in between.

**Cause.** Not confirmed. In `remove_forks`, a node takes its fork as reported only if it has had the fork and a map with the rollback at the same time. A node that has missed that map reports the fork again.

**State.** The tester reached it only through [an acceptance without a new incarnation](bug-acceptance-keeps-the-old-incarnation.md), which is fixed. An undetected rollback can also leave forks in a serving cell, and the test of that case, with one node, passes. No fix was tried, and there is no test: this code deletes what may be the only copy of acknowledged commits, and there was no time to confirm the cause.
