# An idle database was moved to a cell that had failed

**Found by** the developer (a model), while writing a test for a move that stalls after its decision.

**Symptom.** The destination failed while an open transaction postponed the cutover. The source then committed `MovedTo`, and the database was closed until the destination returned. Had its disks been lost, only the source's archive would have had the rows.

**Cause.** The last pass of an idle database was empty, so nothing showed that the destination was still there. The owner also retried the activation for ever on a network that could not reach a rebuilt destination.

**Fix.** The last pass always includes the first page, so the destination has committed something at most 400 ms before the decision. An attempt ends when it sees another incarnation of the destination.

**Test.** `keeps_idle_database_whose_destination_has_failed_since_its_copy` and `reports_and_cancels_decided_move_to_lost_cell` in `crates/celldb/tests/operations/moves.rs`.
