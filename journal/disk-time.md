# Disk time per request

## Problem

One machine's disk saturates below the peak of a cold cell, and reads per page then rise: [cold-peak.md](cold-peak.md). That entry prices the disk at 9.4 µs per operation plus 0.72 µs per KB, and the peak allows 25 µs per request.

## Method

**The cell.** `demo --cold --reuse --tls --proxy --threads 8 --pool-size 200 --ramp-up 8 --warm-up 10 --rate 40000 --zone a`, on a 32-core virtual machine of its own, with temporary counters. The runs of one table follow each other on the same data, once each. Every answer was verified, but the audit was skipped.

**The replay.** A temporary build recorded the commits and fetches of a quarter of the cell: 1,000 databases in 8 groups, 680,000 requests. A program replayed them four times, in virtual time, on three page services with the real page files, 9 MiB of memory and tables of 384 KiB. It counts transfers and is deterministic. Figures are means of seconds 30 to 210, which span several merges of all runs. It has no log, no scrubbing and no choice of replica, and the repetition makes joined patches a little too small.

## Why a page needs several reads

The serving replica stores a patch instead of an image if it no longer has the page when the commit arrives. In the saturated cell, by the time from the fetch to the page's first change:

| | Stored as a patch: under 0.3 s; 0.3-1 s; later | Fetches sent to another zone | Reads per page, 10-40 s after the fault |
|---|---|---|---|
| Unchanged, while the disk kept up | 5%; 1%; 5% | 9% | |
| Unchanged, saturated | **13-16%**; 1-3%; 8-12% | 18-33% | 1.31-1.36 |
| Reservations outside the cache, a larger minimum cache, 10 ms of margin for leaving the zone | 4-6%; 1-3%; 8-10% | 18-29% | 1.24 |
| Also no fetch in another zone, larger write buffers and lazier merges | 8-18%; 1-2%; 3-6% | 2% | 1.12-1.21 |

- **A queued fetch took a place in the cache** from its arrival, and counted as a whole page. A long queue therefore evicted the pages whose commits were still to come, and even its own reservations. Reservations now have their own table.
- **The cache held a few hundred milliseconds of fetches,** and less when slow flushes let the write buffers grow. It now keeps the stored frame, of 1.4 KB on average, and the flush decompresses it again. In the replay that took pages with several records from 5% to 3% by itself, and from 9% to 2% on the busier replicas after a zone loss. It costs one more decompression per changed page, outside the page thread.
- **Fetches in another zone** cost about one read each: in the replay, sending a random 20% there took reads per page from 0.98 to 1.19.

A wrong guess was that larger write buffers are free. They take the cache's memory, which the last row shows.

## Merges

A replica that serves nothing merged all runs at 0.8 patches per page. But only the leaves of indexes change, about half of the pages, so most of those patches were for the same pages. Joining them needs no image.

| Replay, per request | Disk time of merges, µs | KB that merges write; read | Pages compressed | Stored bytes per database byte | Reads per page in the 30 s after a zone loss |
|---|---|---|---|---|---|
| Uncompressed cache, garbage of 40% | 12.4 | 6.4; 7.8 | 1.22 | 1.53 | 1.05 |
| Compressed cache | 12.4 | 6.4; 7.9 | 1.26 | 1.53 | 0.97 |
| Also merges of patches | 9.7 | 4.9; 6.3 | 0.93 | 1.56 | 1.00 |
| Also garbage of 60% | 8.5 | 4.3; 5.6 | 0.92 | 1.60 | 1.04 |
| That, and a growth factor of 10 | 8.3 | 3.9; 5.2 | 0.91 | 1.60 | 1.06 |
| That, and write buffers of 40% instead | 7.6 | 3.8; 5.1 | 0.90 | 1.60 | 1.06 |
| That, and 1.2 patches per page instead | 7.8 | 3.9; 5.2 | 0.87 | 1.63 | 1.05 |

The choice is merges of patches, at 0.75 instead of 0.8 per page, because a replica now stays closer to that limit. Garbage stays at 40%: with 50% or 60%, a small group exceeded the bound on space in `garbage_stays_bounded_and_leaves_idle_group`. A higher growth factor trades bytes for operations, since each step reads from every input, and makes a fetch search 8.4 indexes instead of 6.1. Larger write buffers shrink the cache. No stored format changes.
