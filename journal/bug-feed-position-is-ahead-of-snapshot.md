# Debezium's snapshot missed commits if its slot existed

**Found by** an independent tester (a model), with the real connector.

**Symptom.** Up to five acknowledged rows were neither in the initial snapshot nor in the stream.

**Cause.** The connector takes `pg_current_wal_lsn()` as its offset, and then reads the tables in the same transaction. The function returned the newest position, while the tables came from an earlier snapshot.

**Fix.** At the default level, the function reads the end of the feed in the transaction's snapshot, and freezes that. `pg_current_snapshot()` freezes it too, and `pg_export_snapshot()` exports the rows' snapshot instead of the catalog's.

**Test.** `the_feed_position_of_a_transaction_is_that_of_its_snapshot`.
