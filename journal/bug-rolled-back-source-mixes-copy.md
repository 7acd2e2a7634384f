# A source that repeated an attempt got confirmations for unwritten pages

**Found by** a model, while it followed a lead of the independent tester of the operator's tools (a model): the destination of a move identifies a source only by the database's id and an epoch.

**The lead, a rebuilt cell, cannot occur.** An attempt sends its pages on the network that has committed its `Prepare` or `Resume`, and a network talks only to the first incarnation that it meets. A rebuilt source has other passwords, so its `Prepare` discards the old copy.

**Cause.** A source whose log nodes are all rolled back to snapshots can begin the same move with the same map version and epoch. `Prepare` then finds the earlier copy. The destination took the new requests, numbered from 1 again, for delayed ones, and confirmed them without a write. The copy would have had pages of both timelines. This was shown with requests to a real destination, not with a whole rollback.

**Fix.** A request of a move is confirmed without a write only if it equals the last one. Any other old number is refused, which aborts the move. No live sender awaits such a reply.

**Not covered.** A whole cell that is rolled back to snapshots from the middle of a move, while the other cell is not, can still resume that move. That is past the fault budget. Cancel the moves before such a restore.

**Test.** `moves::confirms_no_unwritten_page_to_source_that_repeats_attempt`, in `crates/celldb/tests/operations`.
