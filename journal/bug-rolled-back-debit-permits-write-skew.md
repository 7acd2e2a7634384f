# A debit that was rolled back permitted write skew

**Found by** an independent tester (a model).

**Symptom.** Under `CHECK (balance >= minimum)`, one transaction tested a debit in a savepoint and stored an approval. Another found no approval and raised the minimum. Both committed.

**Cause.** An increment records no read. Its rollback recorded only the columns that it had changed, and nothing at all for a shared one, whose success also shows that it does not overflow.

**Fix.** The rollback records the columns of the row's checks too. For a shared increment it records a read whose filter matches the versions on which the increment fails, so other credits of a busy row are still no conflict.

**Test.** `a_rolled_back_increment_counts_as_a_read_of_what_permitted_it`.
