# A function missed what its statement had written for earlier rows

**Found by** the independent tester of SQL (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A balance check in `WHERE` passed two payouts of 60 from 100 | The source is computed before the first write, and PostgreSQL alternates | The volatile calls after a source's first row are recorded. A later call or `BEFORE` trigger that shares a changed table with them gets 0A000 |
| A function in `RETURNING` missed its own row | The table counted as unwritten only afterwards | It counts before |
| A query saw the write of a `BEFORE` trigger of its `WITH` statement | Scans were checked only if writes were deferred | The scans that follow the write are always checked |
| An upsert overwrote the write of a function in its `SET` | Its target was not a scanned table | It is protected from the read of the row to its write |

Alternating as PostgreSQL does was not tried: the source's cursors would see the writes.

## The first check was too wide, and too narrow

The independent tester of the SQL fixes (a model) found both.

| Symptom | Cause | Fix |
|---|---|---|
| 0A000 for a batch on different accounts, or for a look-up of a column that nothing writes | The check compared tables | It compares rows and columns. A read is described by its equalities, and a write by the row before and after it |
| With that, each row's own check conflicted with its write | The calls had no position | Each access has the number of its source row, and each buffered row restores the positions at which it was computed. Only the calls that PostgreSQL has not reached count |
| 0A000 for a `WITH` query that only the write reads, and for an upsert whose function writes another row | The same, by table | A `WITH` query counts where it is read. The upserted row is compared before and after a call |
| A check in a data-modifying `WITH` query, or for a reader whose first row writes nothing, passed an overdraft | The query was no source, and a call that ran ahead was only recorded | Both are checked |
| So did a check in a subquery before a lateral call, or in the source of `MERGE` | SQLite materialized the subquery | It is a coroutine where it must be the outer loop |
| So did a check beside `row_number() OVER ()` | SQLite buffers the input of a window | 0A000 |

Of 1,200 generated statements, none has another result than in PostgreSQL. Of those whose rows use different accounts, a `WITH` query below a `LIMIT` is still refused, because its reader's position is unknown. So is a `MERGE` that updates.

**Cost.** While a source has such calls, each write of a function reads its row twice more. Beyond 1,000 accesses in a call or 100,000 in a source, the check is by table and column.

**Tests.** `refuses_reordered_calls_only_for_a_shared_row_and_column`, `refuses_write_to_the_row_that_a_later_request_has_checked`, `alternates_between_a_subquery_and_its_lateral_call`, `accepts_statements_that_cannot_notice_the_write_of_a_call`, `refuses_calls_that_would_run_in_another_order_than_the_writes` and `accepts_calls_whose_order_is_that_of_postgres`.
