# The owner's thread with cold data

## Problem

One cold database served 13,000 requests/s, at 89 µs of its owner's thread each. An independent tester (a model) attributed 12 µs of that to packing, unpacking and evicting pages. On separate machines, packing was also the largest item in user space of the busiest owners.

## Method

`cargo bench -p celldb-session` with two temporary scenarios, both with one reader: *small* has 150,000 payments and 6 MiB of cache, and *starved* has 500,000 and 2 MiB, which is about the ratio of a full cell's largest tenant. All variants of a table ran at the same time on 8 cores, and were selected by environment variables. The build had no link-time optimization, and the machine's load average was 100 to 190, so times are about twice the usual ones. Only ratios within a table count.

## Packing less often

A cache of 6 MiB left 48 pages unpacked, and a database with 150,000 payments reuses about 250.

| Variant | Small: µs in two runs | Fetched pages | Starved, without a reader: µs | Fetched pages | Many databases (`-p celldb-engine -- cold`): fetched pages |
|---|---|---|---|---|---|
| Before | 181, 182 | 1.18 | 193 | 1.88 | 1.12 |
| A: dense pages on probation are never packed | 180, 175 | 1.19 | 196 | 1.94 | 1.13 |
| A, and an eighth of the pages is unpacked | 169, 170 | 1.21 | 188 | 2.03 | 1.17 |
| A, and a fifth | 163, 165 | 1.22 | 183 | 2.10 | |
| A sixth, or in the starved case an eighth | 171, 172 | 1.20 | 178 | 1.96 | |

A was the first guess, because most fetched leaves are packed once and never read again. It gains nothing, since the memory that it takes causes further fetches. A larger share for every node costs a cell 4% more fetches, and its disks saturate first.

**Chosen:** a second queue of unpacked pages, which only pages with an earlier use enter, and only while the node runs readers. Those start when the event loop is 80% busy, which is when CPU time is worth more than cache.

| Size of that queue | Small: µs in two runs | Fetched pages | Starved: µs | Fetched pages | Its rate, if only waits limit it |
|---|---|---|---|---|---|
| None | 162, 157 | 1.18 | 210 | 1.88 | 7,537/s |
| A twelfth of the pages | 155, 154 | 1.19 | 182 | 1.94 | 7,292/s |
| An eighth | 152, 149 | 1.20 | 180 | 1.96 | 7,178/s |
| **A sixth** | 146, 143 | 1.20 | 183 | 2.00 | 7,064/s |

Requiring two or three earlier uses changed nothing. The test is `busy_cache_keeps_reused_pages_unpacked_within_its_capacity`.

Three smaller changes were timed only together, at 164 and 161 µs before and 162 and 157 after, which is within the noise: a read at the head does not search the old versions, an evicted buffer is reused, and a write does not descend the trees that its statement has just searched.
