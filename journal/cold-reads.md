# Pages and round trips per request on cold data

## Problem

The [cold sale](cold-baseline.md) missed 6 to 14 pages per request on the compute nodes, one after another. The floor is the leaves that no cache of 1/16 can hold: three for a payment, two for an old payment by key, and one or two for a ledger page. Half of the look-ups are for recent rows, which makes about 1.1 per request.

## Measurement

```sh
cargo bench -p celldb-engine -- cold
```

The model has every 20th tenant of the full cell and 12 MiB of cache, a 20th of what is left with a zone dark. Requests run one at a time in virtual time. It lacks the nine largest tenants and all contention. The figures are for the last 30 of 50 modelled seconds after a takeover. Each row includes those above it, and in these tables no payment is interactive.

| | Pages per request | Round trips | Payment: pages, round trips, their p99 | Ledger page: pages | Payment by key | Balance |
|---|---|---|---|---|---|---|
| Before | 11.37 | 4.80 | 10.22, 7.05, 14 | 31.94 | 2.44 | 0.89 |
| The ledger's index carries the row | 2.57 | 1.93 | | 1.47 | | |
| Packed pages and probation | 1.62 | 1.30 | 5.05, 3.93, 8 | 1.11 | 1.16 | 0.00 |
| A scan needs three misses; a statement's leaves come together | 1.29 | 0.97 | 3.93, 2.34, 5 | 0.74 | 1.14 | 0.00 |
| A pipeline's leaves come together | 1.28 | 0.76 | 3.85, 1.30, 3 | 0.74 | 1.14 | 0.00 |

A ledger page of 20 rows took 32 pages, because two misses within eight leaves of each other counted as a scan. What remains above the floor is mostly SQLite's balancing: a full leaf reads two siblings, which only a patched SQLite could avoid. An integer primary key is already the rowid, and the receipts cost 0.02 pages per payment.

With half of the payments interactive and open for 100 requests, the result is 1.30 pages and 0.87 round trips. An interactive payment waits 2.30 times. Its rebase can count as a second use of its leaves, which was expected to flood the main queue. Open for 1,000 requests, it gives only 1.34 pages, so no rule was added for that.

## Fewer reads for a range

| Option | Result |
|---|---|
| Every index of a narrow table carries the row | Not built. Each update of a balance would move an entry in every index of its table. SQLite can only add *key* columns, so entries with equal keys would be ordered, and inserted, by random values. |
| Cluster the table by putting the owner into the rowid | Not built. It needs no copy, but an insert then misses a leaf of the table as well as one of the index, and a range reads both. |
| Only history indexes carry the row | **Chosen.** Their keys are practically unique, and ranges are what they are for. |
| Fetch the rows of a range together | **Built for all other indexes**, and for those of version 0.1. With such an index on the ledger and all other changes, a ledger page takes 14.2 pages in 2.7 round trips, and a request 4.93 pages. |

The copies grow the sale's pages from 268 to 354 bytes per payment. Its log grows from 3,115 to 3,608 bytes per payment, because larger entries balance leaves more often.

A column of unlimited length is carried as `CASE WHEN octet_length(c) <= 48 THEN c END`, and read as `coalesce(` that `, c)`. SQLite takes the first operand from the index and seeks the table only for the second. The first attempt gained nothing, because SQLite does not match an indexed expression that is declared with `COLLATE`. Since both forms give the same value, the catalog records nothing and old databases need no migration.

## The cache

CLOCK kept a page for about a second of the sale, while the smallest tenants use theirs every one to five seconds. Its pages also took 25% more than they were charged: a page with its reference counts has 4,112 bytes, which the allocator rounds up to 5,120.

A full cache now drops the 64-byte blocks of zeros from all pages but the 1/32 that were last unpacked. That is exact, so deltas and checksums still apply. `secure_delete = FAST` makes SQLite's free space zeros, for 3% more log. A compressor was not tried: the pages that are reused already fit, and doubling the cache would hold 4% more of the leaves.

Eviction is S3-FIFO with two changes. Uses of a page in quick succession count as one, or every leaf of a payment would be promoted by its own commit. And the first use does not count: a test showed that a scan otherwise promotes all that it has read ahead.

| Variant, before the last row above | Pages per request in the first second | At the end |
|---|---|---|
| One reuse passes probation | 2.03 | 1.29 |
| Two are needed | 2.34 | 1.29 |
| No share is reserved for each database | 2.03 | 1.32 |
| Uses are weighted by the page's size | 2.03 | 1.28 |
| Interior pages pass probation | 1.79 | 1.28 |
| Sparse pages do | 1.54 | 1.28 |
| **Both do** | 1.51 | 1.28 |
| Both, without the ghost table | 1.51 | 1.29 |
| Both, and no use counts | 1.50 | 1.38 |

The ghost table gains nothing here. It stays because without it a working set that is larger than the probation queue would never be promoted.

## Fewer round trips

SQLite reads one page at a time, and nothing may enter it while it waits.

| Option | Result |
|---|---|
| Give SQLite an empty leaf, run on, and discard the run | Not built: SQLite reports an empty leaf as corruption. |
| Probe each index with a query whose miss returns an error | Not built: it needs the connection, so it cannot serve statements that have not started. |
| Descend the B-trees in the engine, from keys that the plan derives from its parameters | **Chosen.** It also sees that a leaf is full, and fetches both siblings at once. |

A database skips the descents after 512 hits in a row.

For the rows of a range, a plan would have to guess SQLite's choice of index. The read-ahead instead matches two misses in a table with adjacent entries of the last index leaf, and is told only the `LIMIT`.

## After a takeover

| First payment of a database | Pages | Round trips | Their p99 |
|---|---|---|---|
| Before | 25.0 | 7.4 | 16 |
| With all of the above, and a first fetch that ends at the last root | 20.5 | 2.5 | 4 |

The schema is unknown until that fetch returns, so its length follows the database that the node has opened last.

In the second after that a request fetches 1.48 pages instead of 1.28. Fetching the siblings of a missed interior page, or [warm successors](warm-successors.md), could save only that difference and a round trip or two, so neither was built.

## Cost with cached data

Instructions per request of `cargo bench -p celldb-engine -- cost` with 40 tenants, counted by callgrind without the set-up:

| | Before | After |
|---|---|---|
| The ledger's index carries the row | 71,433 | 70,121 |
| Cache, read-ahead and descents | 71,846 | 72,487 |

With 4,000 tenants, the carried row raises the log from 2,204 to 2,766 bytes per payment.

## Pins against read-ahead in a small cache

The history check `full_disks` timed out in a scan of 600 MiB through a cache of 4 MiB: 1,400 pages per second, with two
misses for each hit. The first guess, write pacing, was wrong. Probation has 128 pages there. The scan's 64 pinned pages
circulated in it, so its two windows of 64 pages were evicted before they were read. A scan of 5,000 pages in the engine's
tests took 2,441 fetches of 6,821 pages.

Pinned pages now wait in a queue of their own, and a window is a third of probation, because two windows may arrive in
either order. The two changes were not measured separately. Moving pinned pages to the main queue was not tried: every
scan would then displace 64 pages that are in use. The change exposed that the leaves which a buffered write announces
were not pinned, so that its commit could fetch them again. Announced pages are now pinned too.
