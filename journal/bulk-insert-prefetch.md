# Bulk inserts into uncached indexes

## Problem

After a handoff, the loader of a cold cell fetched 300-750 pages/s on separate machines, and timed out. A statement prefetched only its first 64 searches, which is about 20 rows. Each later row waited for the leaf of its unique key, and requested the leaves of its other indexes in a fetch of their own.

## Options

| Option | Result |
|---|---|
| Raise the limit of 64 searches | Not built. A cache of 6 MiB has 192 pages on probation, so the leaves would be evicted before their rows. It also does nothing for `INSERT ... SELECT` |
| Defer the checks of unique keys to the end of a batch | Not built. It would also cover volatile keys, but it changes the order of errors, triggers and sequence values |
| Read any input in advance, once the database is cold | Failed twice. The defaults of `VALUES`, such as `nextval`, are part of its rows, so it could not be read early. And a statement that only *reads* cold pages waited for them before it had taken its locks, which changed the outcome of a test of the stall limit |
| **Compute only the keys in advance, once an insert has itself waited** | Chosen. `VALUES` gets a second program per row for its key columns. A query without side effects is read 64 rows ahead, and its error stays behind the earlier rows |

Only the first 128 writes of a transaction, and then one in 32, now announce their leaves. A commit or a flush fetches the others in batches anyway.

`COPY` runs a statement per row, so it decodes 32 rows and prefetches them as a pipeline does.

## Counts

| Fetches, into uncached indexes | Before | After | Pages |
|---|---|---|---|
| 600 rows of `VALUES`, two indexes, 6 MiB of cache | 786 | 92 | 831 |
| The same from a query | 792 | 140 | 808 |
| `COPY` of 320 rows | 312 | 10 | |

## The prefetch switched itself off

With all that, loading 150,000 payments through a cache of 6 MiB on one busy machine took 20 and 34 s, against 25 and 34 s before. It still made 12,000 fetches for 83,000 pages. A database counted as cached after 512 hits in a row, and the work on one prefetched batch has more. The next batch then waited for each page. Flushes had always had that defect, which the announcements of single writes hid.

Each further page of a fetch now adds 64 hits to that threshold. An insert of 1,000 rows into a deep index takes 67 fetches instead of 511, for the same 1,831 pages. The table above precedes this change.

That defect was real, but it was the wrong explanation for the load, which makes as many fetches as before it was fixed:

| Loading 150,000 payments through 6 MiB, on a busy machine | Fetches | Pages | Seconds, alternately |
|---|---|---|---|
| `3c2a4991` | 101,000 | 162,000 | 40, and twice stopped at 45 |
| With all changes, without link-time optimization | 14,000 | 91,000 | 30, 39, 36 |

The remaining fetches have only 6.5 pages on average, and their source was not examined. The load was not repeated on separate machines.

The tests are `hits_on_a_prefetched_batch_do_not_end_the_prefetching`, `fetches_the_leaves_of_a_bulk_insert_in_batches`, `bulk_insert_reports_the_error_of_its_first_failing_row` and `fetches_the_pages_of_copied_rows_in_batches`.
