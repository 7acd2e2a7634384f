# A notification overtook the listener's own reply

**Found by** the independent tester of clients (a model), from the code.

**Symptom.** A listener received a notification before the reply to its `COMMIT`, or inside an earlier result.

**Cause.** The queue resumed when the transaction ended on the owner, while its reply still waited at the gate.

**Fix.** It resumes after the request's last reply has been sent.

**Test.** `a_notification_does_not_overtake_the_reply_that_ends_the_listeners_transaction` in `crates/session/tests/simulated_cell/session_state.rs`.
