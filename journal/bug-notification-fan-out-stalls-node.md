# Notifications to many listeners stalled the event loop

**Found by** the independent tester of overload (a model).

**Symptom.** An `UPDATE` that sent 100,000 notifications to 1,000 listeners stalled its node for over 3 s, and the second one quarantined the database.

**Cause.** The commit pushed each notification to each listener, without a yield.

**Fix.** A commit encodes its notifications once. Each listener is charged once, and listeners with the same channels share parts of 64 KiB, each of which is one message to the gateway.

**Test.** `the_notifications_of_a_commit_travel_together_and_in_order` in `crates/session/tests/simulated_cell/load_limits.rs`.
