# Notices could exhaust a compute node

**Found by** the independent tester of overload (a model).

**Symptom.** 600 sessions with 15 MB of notices each exhausted a node of 2 GiB.

**Cause.** A running statement kept up to 1,000 notices of any size, outside its database's memory.

**Fix.** They are charged to the database. A notice that does not fit is dropped, like one past the 1,000th, and the statement's other allocations get 53200.

**Test.** `charges_notices_to_their_database` in `crates/engine/tests/transactions/limits.rs`.
