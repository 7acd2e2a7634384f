# Without a quorum, a request waited without a limit

**Found by** the independent testers of clients and of histories (models).

**Symptom.** With the log nodes of two zones down, an `UPDATE` behind a full log tail, or a read of an uncached page, had no answer after 75 s.

**Cause.** Only the output gate had the deadline of 30 s.

**Fix.** A request that has run for a second asks for a quorum round every two seconds, and ends after 30 s without one. That covers every wait, including those for locks, and a request that reaches the gate late.

**Cost.** A long statement that waits for nothing also ends after 30 s without a quorum. A wait for pages has a limit of its own, since the log may have its quorum meanwhile: the statement gets 57P03 after 30 s.

**Test.** `a_request_ends_after_30_seconds_without_a_quorum_whatever_it_waits_for` in `crates/session/tests/simulated_cell/load_limits.rs`.
