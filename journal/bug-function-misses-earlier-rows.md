# A function missed what its statement had written for earlier rows

**Found by** the independent tester of SQL (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A balance check in `WHERE` passed two payouts of 60 from 100 | The source is computed before the first write, and PostgreSQL alternates | The volatile calls after a source's first row are recorded. A later call or `BEFORE` trigger that shares a changed table with them gets 0A000 |
| A function in `RETURNING` missed its own row | The table counted as unwritten only afterwards | It counts before |
| A query saw the write of a `BEFORE` trigger of its `WITH` statement | Scans were checked only if writes were deferred | The scans that follow the write are always checked |
| An upsert overwrote the write of a function in its `SET` | Its target was not a scanned table | It is protected from the read of the row to its write |

Alternating as PostgreSQL does was not tried: the source's cursors would see the writes.

**Cost.** The check is by table, so it also refuses statements whose rows use different accounts, and a `WITH` query that PostgreSQL would have read to its end first.

**Tests.** `refuses_calls_that_would_run_in_another_order_than_the_writes` and `accepts_calls_whose_order_is_that_of_postgres`.
