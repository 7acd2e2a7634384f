# A read-only report that filled a temporary table read two snapshots

**Found by** an independent tester (a model).

**Symptom.** It summed 130 of 100 after a transfer and any DDL on its second table.

**Cause.** The write made it a writer, which reads redefined tables at the newest commit and relies on validation. A read-only transaction has no read set.

**Fix.** Without a read set, a transaction keeps its catalog. It moves only to change or write a temporary table that needs the newest one, and then gets 40001 instead of reading a permanent table at a later commit.

**Test.** `a_read_only_transaction_that_writes_a_temporary_table_keeps_its_snapshot`.
