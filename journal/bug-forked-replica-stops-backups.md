# One forked replica stopped the backups of its groups

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After an undetected rollback, a late node returned with more commits. Its groups served, but archived nothing until `accept-state`. Once, the archiver also left its history nine times.

**Cause.** The archiver took the highest committed span of any replica, and waited while any span conflicted with its head.

**Fix.** It counts the spans of voters. Those of recovering and retired replicas count only while no voter answers, so a group without a quorum is still archived to its end. Hiding the span in the log node's status would have missed a replica that has not found its fork yet, and the nodes of an earlier release.

**Test.** `ignores_commits_of_replicas_that_may_be_forked`.
