# In a table of over 127 columns, a call committed without some debits

**Found by** two independent testers (models).

**Symptom.** At `READ COMMITTED`, a call debited 8 of 12 accounts and succeeded. Two increments of one row always got 40001, and an open foreign key check blocked updates of columns that were no key.

**Cause.** `ColumnSet` had one bit for all columns from the 128th on, on the assumption that a surplus member only adds conflicts. An increment took the update of another such column for a change of its key, and so for the loss of its row. An audit found more uses in which the surplus changed an outcome: the strength of an update's lock, the test that a read uses only keys, which accepted too much, and an update of all of the first 128 columns, which counted as a deletion.

**Fix.** The set is exact. It has one word inline, and allocates for columns from the 65th on.

**Rejected.** Comparing the key's values in increments: it leaves the other uses, and each future one. A fixed set of 1,600 bits: 200 bytes in every read, lock request and mark of a narrow table.

**Test.** `columns_of_a_wide_table_are_independent` and `distinguishes_all_columns_of_a_wide_table`.
