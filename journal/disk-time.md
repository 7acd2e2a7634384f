# Disk time per request

## Problem

One machine's disk saturates below the peak of a cold cell, and reads per page then rise: [cold-peak.md](cold-peak.md). That entry prices the disk at 9.4 µs per operation plus 0.72 µs per KB, and the peak allows 25 µs per request.

## Method

**The cell.** `demo --cold --reuse --tls --proxy --threads 8 --pool-size 200 --ramp-up 8 --warm-up 10 --rate 40000 --zone a`, on a 32-core virtual machine of its own, with temporary counters. Each variant ran once, on the data that the previous one had left. Every answer was verified, but the audit was skipped.

**The replay.** A temporary build recorded the commits and fetches of a quarter of the cell: 1,000 databases in 8 groups, 680,000 requests. A program replayed them four times, in virtual time, on three page services with the real page files, 9 MiB of memory and tables of 384 KiB. It counts transfers and is deterministic. Figures are means of seconds 30 to 210, which span several merges of all runs. It has no log, no scrubbing and no choice of replica, and the repetition makes joined patches a little too small.

## Why a page needs several reads

The serving replica stores a patch instead of an image if it no longer has the page when the commit arrives. In the saturated cell, by the time from the fetch to the page's first change:

| | Stored as a patch: under 0.3 s; 0.3-1 s; later | Fetches sent to another zone | Reads per page, from 10 s after the fault |
|---|---|---|---|
| Unchanged, first phase | 5%; 1%; 5% | 9% | |
| Unchanged, saturated | **13-16%**; 1-3%; 8-12% | 18-33% | 1.31-1.36 |
| Reservations outside the cache, a larger minimum cache, 10 ms of margin for leaving the zone | 4-6%; 1-3%; 8-10% | 18-29% | 1.24 |
| Also no fetch in another zone, larger write buffers and lazier merges | 8-18%; 1-2%; 3-6% | 2% | 1.12-1.21 |

- **A queued fetch took a place in the cache** from its arrival, and counted as a whole page. A long queue therefore evicted the pages whose commits were still to come, and even its own reservations. Reservations now have their own table.
- **The cache held a few hundred milliseconds of fetches,** and less when slow flushes let the write buffers grow. It now keeps the stored frame, of 1.4 KB on average, and the flush decompresses it again. In the replay that took pages with several records from 5% to 3% by itself, and from 9% to 2% half a minute after a zone loss. It costs one more decompression per changed page, outside the page thread, and 12-16% more bytes in flushes after a zone loss, since more changes become images.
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

## Result in the cell

**The cell still saturates its disk.** Each range is over phases of 10 s. The zone freezes after the first or second phase.

| | Served per second | Reads per page | Fetches in another zone | Mean latency of a disk read, ms | CPU that the host withheld, s |
|---|---|---|---|---|---|
| `3c2a4991` | 30,800-37,700 | 1.18-1.40 | 9-33% | 2.4-4.5 | 2 |
| Reservations, larger minimum cache, margin of 10 ms | 32,300-39,100 | 1.21-1.28 | 18-29% | 3.4-4.2 | 14 |
| Also merges of patches, garbage of 55%, growth of 10, tables of twice the size, no scrubbing | 36,300-39,300 | 1.17-1.29 | 13-20% | 2.7-4.1 | 5 |
| Also a margin of 500 ms, write buffers of 35%, and almost no hole punching | **36,700-42,800** | **1.09-1.24** | 2% | **1.9-3.1** | 8 |
| The chosen changes, on another machine and with later changes to compute nodes and placement | 31,300-36,800 | 1.23-1.39 | 11-24% | 2.9-4.2 | 35 |
| Also polling for completions | 32,100-34,000 | 1.23-1.30 | 21-32% | 3.8-4.3 | 16 |

Payments reached the clients' timeout, of 20 or 30 s, in every run. The last two rows show no gain from the chosen changes. They fetched about a tenth more pages per request than the first, for an unknown reason, and have no baseline on their machine. The fourth row stored 2.3 bytes per database byte, against 1.6-1.7 in the others, because it kept its free extents.

## Rules for the choice of replica and for background work

The fourth row's settings were turned into general rules. **None is merged:** no variant reached the rate, and the host withheld so much CPU that the served rates cannot be compared.

- **Diversion.** A fetch of up to 24 pages stays on the local replica. Once that takes 5 ms, and three times as long as other zones in two windows of 0.5 s, a share of the hash space moves, by 1/16 to 1/4 per window. It returns by 1/64 per window below twice. The hash depends mostly on the database, and ten probes a second measure the less used side.
- **Yielding.** A node is congested for 10 s after its fetches hold four slots on average. It then scrubs at a quarter of the rate, or a 16th in the first pass, allows 55% of garbage, and keeps spare extents up to that size.
- **Sizes.** Tables of twice the size, write buffers of 35%, and 128 slots for fetches.
- **Packed.** Owners keep no reused pages unpacked, as before `499586ad`.

The rows ran in this order on one machine, for 40 s each, on the data that the previous one had left and without the audit. The base is `8acc951e`. Ranges are over phases of 10 s.

| | CPU that the host withheld, s | Served, 1,000/s | Disk KB per request | Operations of merges per request | Reads per page | Fetches in another zone | Owners' misses per request, first phase | Page files, GiB |
|---|---|---|---|---|---|---|---|---|
| All four | 99 | 30-39 | 12.4-15.1 | 0.06-0.07 | 1.16-1.37 | 6-17% | 1.05 | 12.6 |
| Unchanged | 1,886 | 12-31 | 14.5-19.6 | 0.08-0.14 | 1.22-1.28 | 11-18% | 1.12 | 11.6 |
| Diversion, yielding | 309 | 24-27 | 14.9-15.9 | 0.10-0.11 | 1.22-1.35 | 20-28% | 1.15 | 12.8 |
| All four, but a share of 0 | 278 | 31-34 | 13.9-15.8 | 0.04-0.07 | 1.21-1.30 | 3-12% | 1.09 | 13.2 |
| Diversion | 810 | 23-30 | 17.4-19.8 | 0.12-0.16 | 1.16-1.35 | 24-49% | 1.12 | 12.5 |
| Diversion, yielding, sizes | 532 | 20-24 | 13.4-15.5 | 0.05-0.07 | 1.26-1.35 | 13-17% | 1.15 | 13.4 |
| Unchanged | 1,171 | 13-22 | 13.2-20.4 | 0.10-0.16 | 1.21-1.37 | 12-25% | 1.10 | 12.5 |
| All four | 783 | 16-24 | 13.4-15.4 | 0.04-0.07 | 1.20-1.26 | 8-11% | 1.08 | 13.2 |

The backlog grew in every phase. The slowest 1% had reached 21-42 s when the runs ended.

- **Diversion failed.** It sent more fetches to other zones than the rule that it replaced. The likely cause is that a node with a queue for its 64 slots is three times slower than one without, even on the same disk: with the larger sizes, it diverted about half as many.
- **It was a wrong guess that staying suffices.** With a share of 0, hedges and silence still moved 3-12% of the fetches. After the fault, a request took 1.6-1.8 device reads, which alone use 15-17 of its 25 µs.
- **Yielding saves about a sixth of the disk's bytes,** and two thirds of the discards. Part of that is only a merge that falls after the run's end, or the first pass of scrubbing after the restart. With the sizes, the page files were 5-15% larger than in the unchanged runs, except in the first run. It would also delay `verifying pages` in a rolling restart. It never ran by itself.
- **The sizes halve the operations of merges,** which is 3% of all operations.
- **Unpacked pages explain about half of the additional fetches:** 1.05-1.09 misses per request without them and 1.10-1.15 with them, in the first phase. Later phases show no difference: 1.19-1.30 and 1.19-1.35, apart from those with timeouts. The runs after the first had 2 to 70 handoffs, without a visible effect. The other half is unexplained.

## What stands in the way

- **Fetches in another zone** are the largest remaining cause of extra reads. Without them the busiest log node served 9,100 fetches/s and the least busy 800, and a fetch still took 11-18 ms with a disk latency of 2-3 ms. The busiest node's page thread or its 64 slots are then the likely limit. A run with 160 slots timed out without output, and 128 have run only together with other changes.
- **The rule for leaving a zone is unchanged,** because the two settings need opposite rules. On one shared disk, leaving only adds reads. On separate machines, it is the only relief from a slow or busy replica. Latency in ticks of 10 ms does not tell an owner which it faces.
- **Untried:** a log node that reports whether its disk has spare capacity, and a separate run for the pages that never change, which would by calculation save up to 40% of each merge of all runs.

## CPU of log nodes

Of the samples in the saturated cell, page threads have 41%, event loops 35%, compression and merges 20%, and log flushes 2%. The kernel has over a third, led by context switches and interrupts. Searching the tables' indexes has 5%.

The last row above used `IORING_SETUP_DEFER_TASKRUN`, and slept for 200 µs instead of waking for each completion while 8 or more transfers were in flight. Page threads took 81-88 µs per request instead of 72-97, or 81-83 instead of 86-97 after the fault. That is one run each, with no more requests served, so it is not merged.
