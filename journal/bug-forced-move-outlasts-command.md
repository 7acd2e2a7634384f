# A move stayed forced after its command had ended

**Found by** the independent tester of the moves that wait for locks (a model).

**Symptom.** `db move --force` was interrupted, and the cutover still ended the holder of an advisory lock.

**Cause.** The owner remembered the request until the attempt ended.

**Fix.** A request applies for 3 s, and only forced postponements count towards the cutover. The command repeats its request by the clock, also while the cell map keeps changing.

**Test.** `stops_forcing_when_its_command_has_ended` in `crates/celldb/tests/operations/moves.rs`.
