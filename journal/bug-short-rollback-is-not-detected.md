# A rollback of one short burst went unnoticed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Three commits were acknowledged, and 8 s later all log disks returned to snapshots. The compute nodes kept their counters, yet the cell served the old rows in 4 of 15 runs.

**Cause.** A counter could be one step behind a compute node without a report, because the last heartbeat before a crash may reach no log node. An idle node never took a second step.

**Fix.** That excuse applies only to a counter that has come from a peer's copy, since a disk stores each value before it is published. Any other counter now has no tolerance, and its skipped range begins one value earlier.

**Tried first.** Two advances after each write detected it too, for one more write on each log node at the end of every burst. The extra writes also changed the course of every simulated seed, and seed 74 then met the known cold start that waits for a zone. That was no likelier than before (1 against 2 in 700 further seeds), but the chosen rule needs no write at all.

**Test.** `compute_nodes_expose_the_rollback_of_a_single_commit`.
