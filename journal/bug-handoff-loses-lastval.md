# A handoff lost `lastval` and `currval`

**Found by** a review of the known issues (a model).

**Cause.** The values were not part of the state that the gateway saves.

**Fix.** Replies and receipts carry their changes, at points outside a transaction. An outdated value would be worse than none, so a session whose transaction is lost gets none. Values of a sequence whose creation has not committed are left out, because a rollback frees its id.

**Cost.** About ten bytes in the reply and the receipt of a transaction that draws a value.

**Test.** `sequence_values_follow_the_session` and the two tests after it in `crates/session/tests/simulated_cell/handoffs.rs`.
