# A pending increment was applied to another row with the same key

**Found by** an independent tester (a model).

**Symptom.** A credit was open while others deleted its row and inserted a new one under that primary key. The new row got the credit.

**Cause.** The commit checked only that a row with the id and the key existed.

**Fix.** Commits record their deletions of integer primary keys beside their moves, and the increment gets 40001 if its id has been freed. The list has the last 16,384.

**A bug of the fix.** After more deletions or moves, the increment applied to the row that had the key. The list now keeps, for each table, the lowest and the highest id that it has discarded, and the last commit among them. An increment that is older and inside that range gets 40001. `pending_credit_fails_only_if_a_discarded_deletion_may_have_freed_its_key` shows it.

**Rejected.** Failing whenever the list has overflowed would give 40001 to payments beside any large purge. So would the range alone, as another independent tester (a model) showed: the list serves all tables, so a purge of one table reduced two deletions in another to a range around the account. Evicting from the table with the most entries lets old entries of many tables shrink the share of a busy one. A full list for each table costs 256 KiB per table or partition.

**The second fix.** Each table keeps its last 1,024 discarded ids individually, and only older ones widen its range. A needless 40001 now takes over 16,384 deletions or key changes while the payment is open, over 1,024 of them in its own table, and lost ids on both sides of the account. `purge_of_another_table_fails_a_pending_credit_only_if_its_row_was_replaced` shows it.

**Cost.** 24 bytes per deleted row, and up to 16 KiB per table, until the database is idle.

**Test.** `pending_credit_fails_if_another_row_has_taken_its_key`.
