# A transaction that handled a rejected value committed in a cycle with DDL

**Found by** an independent tester (a model). 84ff84c6 has the bug too.

**Symptom.** A serializable transaction got 22P02 for an enum label, rolled back to a savepoint, and stored the event in a table of rejected ones. Meanwhile a migration made the label valid and found that table empty. Both committed, which no serial order explains.

**Cause.** A statement records its definitions when it starts to execute, and a failed binding counts as a use of the whole catalog. An error between the two, in converting a literal or a parameter, recorded nothing. Validation also assumed that a new label changes no result, although it removes an error.

**Fix.** An error in planning or in decoding a Bind counts as a failed binding. So does an unknown label, at the two points where a transaction survives an error: a block with a savepoint, and an exception handler. Counting every handled data exception was rejected, because a function that tries casts would then fail at any unrelated DDL.

**Cost.** A writer that has handled such an error gets 40001 if any DDL on a permanent object commits before it does.

**Test.** `a_writer_conflicts_with_ddl_that_accepts_a_value_which_it_saw_rejected`.
