# A committed transaction got a definite error

**Found by** the independent tester of clients (a model).

**Symptom.** A client that retries such an error pays twice. It got 57014 after a cancellation during a takeover, 53200 as a listener whose own commit overflowed the notification queues, and 57P04 at `db delete`.

**Cause.** Each caller that ended a session had to remember that only 08007 may follow a possible commit, and four did not. A retry that had found the receipt of a Query also parsed its text again, which a cancellation could fail.

**Fix.** `encode_session_error` applies the rule. On the owner every error reaches it through `Attachment::terminate`, and in the gateway through `Multiplexer::abort_session`, which alone ends a session with a request. A listener that overflows during its own commit gets the commit's result first. The receipt of a Query's last statement holds `Phase::QUERY_END`, after which nothing runs. That is a value of the existing variant, so no format changes.

**Test.** `outcomes.rs` in `crates/session/tests/simulated_cell/`, and `a_deletion_does_not_deny_the_commit_of_a_request_in_flight` in `crates/celldb/tests/operations/connections.rs`.
