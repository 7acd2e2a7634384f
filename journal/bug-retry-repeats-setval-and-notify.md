# A retry repeated `setval` and `NOTIFY`

**Found by** the independent testers of histories and of clients (models).

**Symptom.** After a link failure, `nextval` returned about 26 values twice, a notification arrived twice, and a `COMMIT` got 40001 although its notification had been delivered.

**Cause.** Only a transaction that wrote rows or DDL stored a receipt. `setval` is also logged before its transaction commits, so even a receipt does not cover it.

**Fix.** A transaction that notifies or calls `setval` commits a receipt. If it has no writes, it drops its history first, so that it cannot fail to serialize. The header record of a `setval` also holds a mark: the session, the request and the position in it. A retry that reaches a `setval` at or before that position gets 40001. As after any error, the first call stays in effect.

**Rejected.** Refusing `setval` in every retry needs no mark, but fails requests that a handoff has merely held. Receipts in the owner's memory miss a listener that reconnects after a takeover. Receipts in the header do not fit: it has 236 spare bytes at 1,000 sequences.

**Cost.** `NOTIFY` without a write takes a commit, and waits for whatever stops writers. The header keeps the marks of 32 sessions, or 4 at 1,000 sequences; if one was evicted after a request was sent, each `setval` in its retry gets 40001. The marks follow the header's other fields, where earlier releases ignore them, so its version stays.

**Test.** `a_retry_does_not_repeat_setval` in `crates/session/tests/simulated_cell/failover.rs`, and `a_retry_does_not_repeat_or_deny_a_notification` in `session_state.rs`.

**A false 40001.** The independent tester of histories (a model) saw `CREATE SEQUENCE` get this error after a link reset. The rolled-back attempt had left a position under the same id, so the sequence counted as shared. Only a committed sequence now gets a mark (`a_retry_repeats_the_creation_of_a_sequence`).
