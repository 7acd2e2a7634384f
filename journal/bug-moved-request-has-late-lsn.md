# A request that followed a move could take an evicted receipt for none

**Found by** a reading of the code (by a model).

**Symptom.** Not observed. A retry could run a second time if its receipt had been evicted in the target cell.

**Cause.** A request that is sent to the source after the cutover carries the source group's LSN, which can exceed that of its commit in the target.

**Fix.** The importing gateway lowers that LSN to the cutover's.

**Test.** `a_request_that_follows_a_move_counts_as_sent_before_every_commit_of_the_target` in `crates/session/tests/simulated_cell/outcomes.rs`.
