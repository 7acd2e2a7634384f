# A unique check did not count as a read

**Found by** the independent tester of SQL answers (a model).

**Symptom.** `UPDATE requests SET result = release_key(7) WHERE claim_key(7)` updated one row, and PostgreSQL two. `claim_key` inserts with `ON CONFLICT DO NOTHING`.

**Cause.** The source is buffered, and the check of call order logged only scans. The second claim found the key that PostgreSQL had already released, and logged nothing.

**Fix.** An arbiter or a unique violation logs a read of the row that it finds, so the statement gets 0A000. The read covers the columns of the key, and those that `DO UPDATE` tests, returns or copies. Two increments of one counter stay accepted.

**Test.** `counts_unique_check_as_a_read`.
