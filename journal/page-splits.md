# How a page splits

## Problem

The log stores the changed bytes of each page. With SQLite as the writer, a payment logged 4,099 bytes in a database of a million payments, although its rows have about 420. SQLite redistributes the cells of three siblings when one page overflows, and leaves all of them nearly full, so the next overflow follows soon. On cold data it must also fetch both siblings. A patch that made SQLite split only the full page logged 1,434 bytes, and fetched 3.22 pages per payment instead of 3.98.

## Options

`cargo bench -p celldb-btree -- PAYMENTS ACCOUNTS` writes each payment's rows, index entries and receipt, and encodes them with the log's encoder. Log bytes are the mean of the second half of the run. Compressed bytes use zstd at the level of the page files. No option reads a sibling, so all fetch only the path to the leaf.

Log, page and compressed bytes per payment:

| Split | 1M payments, 10,000 accounts | 1M, 1,000 | 5,000, 1,000 |
|---|---|---|---|
| A. In the middle, except at the end of a table | 1,398; 448; 166.5 | 1,342; 473; 162.7 | 1,448; 415; 161.1 |
| **B. At the new cell if it continues an ascending run** | **1,198; 423; 166.2** | **995; 364; 160.6** | **1,396; 395; 160.9** |
| C. B, and a split in the middle leaves the left cells where they are | 1,227; 421; 167.7 | 992; 365; 161.3 | 1,375; 395; 163.1 |
| D. C, without zeroing the moved cells | 1,171; 421; 177.3 | 964; 365; 166.8 | 1,293; 395; 176.5 |

## Decision

B. It needs no state: the newest cell of a page has the lowest offset, so a cell continues a run if it follows that one. The entries of a busy account in `(account_id, id)` are such a run in the middle of an index.

I expected C to save half of the left page. It saves nothing, because the cells that move are scattered, the log compares words of eight bytes, and each range has a header. D saves 2-7% of the log, which is kept for hours, and costs 4-10% in page files, which are kept for good. It would also leave deleted values in pages.

A page merges with a sibling when less than a third of it is used and the result is at most 90% full. An empty leaf of a table is unlinked without reading a sibling.

## Costs

- Pages of random keys are emptier than SQLite's, which stored 356 page bytes per payment. Unused space is zeros, which the page cache and the page files omit.
- A sorted build moves the last entry of each full index page to its parent. That costs under 1% with entries of 30 bytes, and a third with entries of 900.
