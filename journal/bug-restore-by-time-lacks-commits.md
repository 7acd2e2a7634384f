# A restore by time silently lacked up to 8 s of commits

**Found by** an independent reviewer (a model), in the manual.

**Symptom.** For a time at the start of a gap, after a move to a cell that was then lost, or just after a name was used again, the command exited with 0 and an earlier state.

**Cause.** A tolerance from the time when only rounds dated commits still applied wherever record times could not prove the state.

**Fix.** `check_lag` compares the time that the replay has proven with the requested one. If it is earlier, the restore needs `--allow-stale`, and warns. Without that flag, a database that may have a successor must be proven to have existed at the requested time itself.

**Rejected.** Removing the tolerance would give the same safety, but the error could no longer offer the nearest state.

**Test.** `time_at_start_of_gap_needs_flag`, `recovers_database_that_lost_cell_had_not_archived_since_its_move`. `restores_acknowledged_state_at_random_times_or_fails` now permits 0.1 s instead of 3.1 s.
