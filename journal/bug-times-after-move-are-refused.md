# Times after a move were refused although no record was lost

**Found by** the independent tester of backups (a model).

**Symptom.** A database moved while the archive was down. Every time from the cutover to the end of the outage was refused, also after the archive had caught up. Without an outage, about two intervals were.

**Cause.** The copy counted only from the round that noticed its activation, and only from a base. Its log does not mark where the move's pages end.

**Fix.** When the source's log ends in a move, a restore by time replays the destination's, from an empty image if there is no base yet. The result counts if it is provably whole: a commit has changed part of a page, which a move never does, or its pages equal the source's last ones. The verification of every page catches a log that lacks its start.

**Rejected.** Comparing the times of the two archives would let a difference between the cells' clocks yield half a copy.

**Cost.** Such a restore rebuilds the database twice.

**Test.** `restore::names::restores_times_after_move_during_outage`, in `crates/celldb/tests/operations`.

**After a second move.** A second tester of the operator's tools (a model) had 25 of 1,000 random restores refused, all within one interval after a cutover. Once the destination had itself moved or been deleted, it counted as an unrelated database of the same name. For a restore by time it no longer does, because the replay accepts the state at the cutover only within the tolerance. `restores_time_of_cutover_after_second_move` shows it.

**Before the first base.** The same tester lost a cell whose archiver had noticed a moved database, but had not finished its base. The documented recovery failed with "has no base yet". A restore now replays such a copy from an empty image, under the same proof. If a lost cell's archive has only part of the copy, the former cell's last state is the result. `recovers_moved_database_whose_first_base_is_unfinished` covers both.
