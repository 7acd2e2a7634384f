# `now()` at READ COMMITTED moved after a drain

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** After a drain or a move, a block that had run only `BEGIN` got the time of its reattachment from `now()`.

**Cause.** The time belonged to the engine's transaction, which an unused block replaces after a change of owner, a restart,
or a request that only prepares a statement.

**Fix.** The block keeps the time, and the gateway saves it. It travels in `Reply`, because receipts store `Progress`.
`SERIALIZABLE` ignores it, since its `now()` must not precede the commits in its snapshot.

**Open.** A `BEGIN` that has not been answered when the owner changes gets the time of the retry.

**Test.** `now_is_the_time_of_begin_only_at_read_committed` in `celldb-session`.
