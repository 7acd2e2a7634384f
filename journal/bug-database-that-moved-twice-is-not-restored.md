# A database that moved twice was not restored

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** Databases moved to another cell and back after 0.5 to 6 s. After the loss of the first cell, 5 of 24 were listed but not restored. Without any fault, 13 of 96 restores to times around the second move were refused.

**Cause.**

1. A restore followed one move in each direction, and needed a base of the origin. A brief stay leaves none.
2. A round could date the arrival after the record of the next move, so the final state counted as an unfinished copy.
3. The third placement counted as a possible other database of the name.
4. With `--source-cell`, an adopted history that had ended before the first move hid the later state in the other cell.
5. A time soon after a cutover was too late for the origin's last batch, and too early for the copy's first.

**Fix.** `restore/moves.rs` follows chains in both directions. A placement is replayed from a base or from its first record, every page is verified, and the result counts only if the records prove it whole: it ends with `MovedTo`, a client has changed it, or it has the pages of its origin. If the copy is unfinished at the target and its later records complete it to the origin's pages, the origin's state is valid for the copy's time. Namesakes are ordered through any number of moves.

**Failed attempt.** Without the last rule, 3 of 96 times were still refused. The archiver's `absence_time` would date the cutover too, but rests on a map that may be stale.

**Cost.** A restore from an adopted history with `--source-cell` reads the heads of the other cells, and waits up to 10 s for an archive that does not answer. A chain is followed for 32 moves.

**Tests.** In `restore::names` of the `operations` suite: `recovers_database_that_returned_to_lost_cell_without_base`, `restores_times_between_moves_during_outage` and `restores_time_between_cutover_and_next_round_of_destination`.
