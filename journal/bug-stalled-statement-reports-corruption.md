# A stalled bulk statement reported corruption

**Found by** an independent tester (a model).

**Symptom.** In the first minute after a takeover, a pinned statement that had lost its table to waiting writers failed with XX001, "page 1799 of the database is malformed". Neither the server nor a client retries that. Nothing stored was damaged.

**Cause.** Such a statement runs to its end, to warm the cache for its retry. When it pinned a second table, its draft moved to the newest commit, in which the writers had changed the pages around the draft's own.

**Fix.** `advance_draft` is the only way to move a draft, and fails with 40001 if a pinned table's lock is gone. Reporting every error of such a statement as 40001 was not needed, and would have hidden real corruption.

**Test.** `pinned_statement_that_has_lost_a_table_does_not_move_its_draft`.
