# Two upserts of one key were refused

**Found by** the independent tester of SQL answers (a model).

**Symptom.** A function with `ON CONFLICT (name) DO UPDATE SET name = excluded.name RETURNING id` got 0A000 if a buffered source and its reader both called it for one name. 4ea0cca was right.

**Cause.** The arbiter [counts as a read](bug-unique-check-is-no-read.md) of the key, and the assignment counted as a write of it.

**Fix.** An updated column that keeps its value is not logged as written.

**Cost.** The statement is still refused if a later row of the source inserts the key that the reader of an earlier row uses. PostgreSQL would insert it in the reader, with another id.

**Test.** `accepts_upserts_that_assign_their_key_its_own_value`.
