# An interrupted `accept-state` could not be run again

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The command ended after all log nodes had stored the new incarnation, and before it had restarted them. The cell stayed down, and each further run said that too many log nodes were down. No data was lost.

**Cause.** The command resumed a change only while some directory had the previous incarnation. Otherwise it planned a new one from the stored incarnation, in which no process ran yet.

**Fix.** It also resumes a change while one of its processes runs with the previous incarnation. The first attempt took that from the `Admin` connection, which does not record incarnations, so it asks for the node's status.

**Test.** `override_continues_after_interruption_before_restart_of_log_nodes`.
