# A pending increment was applied to another row with the same key

**Found by** an independent tester (a model).

**Symptom.** A credit was open while others deleted its row and inserted a new one under that primary key. The new row got the credit.

**Cause.** The commit checked only that a row with the id and the key existed.

**Fix.** Commits record their deletions of integer primary keys beside their moves, and the increment gets 40001 if its id has been freed. The list has the last 16,384. After more, the increment applies to the row that has the key, which equals the serial order with that transaction last.

**Rejected.** Failing whenever the list has overflowed would give 40001 to payments beside any large purge.

**Cost.** 24 bytes per deleted row, until the database is idle.

**Test.** `pending_credit_fails_if_another_row_has_taken_its_key`.
