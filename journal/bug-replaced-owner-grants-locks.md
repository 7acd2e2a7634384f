# A replaced owner granted locks

**Found by** the independent tester of histories (a model).

**Symptom.** For about 0.9 s after a takeover, the former owner answered `FOR UPDATE` with an overwritten row, granted an advisory lock that another session held, and confirmed the `COMMIT`.

**Cause.** Once a round had confirmed a transaction's snapshot, the gate asked for no other. Locks, sequences and transaction ids are outside the snapshot.

**Fix.** A statement that uses any of them needs a round of its own, and so does its transaction's `COMMIT`. The exception is a successful write, which a replaced owner cannot commit.

**Cost.** One quorum round for each such statement after the first of an interactive transaction, and for a `COMMIT` that has only locked. That includes a `SELECT` of a function that may write.

**Test.** `a_replaced_owner_grants_no_lock_and_confirms_none` in `crates/session/tests/simulated_cell/failover.rs`.
