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

Three later pairs of the small scenario took 181, 179 and 179 µs without the queue, and 183, 168 and 166 µs with it. The median of all five pairs is 0.93. With 1,000,000 payments, 6 MiB and 150 sessions, one pair took 177 and 165 µs, for 1.46 and 1.47 pages. Requiring two or three earlier uses changed nothing. The test is `busy_cache_keeps_reused_pages_unpacked_within_its_capacity`.

Three smaller changes were timed only together, at 0.97 to 0.99 of the time in five pairs, which is near the noise: a read at the head does not search the old versions, an evicted buffer is reused, and a write does not descend the trees that its statement has just searched.

## Look-ups that ran twice

A look-up without an answer after 40 ms ran again on the event loop. With slow disks that was 15% of all requests in one run, so the readers helped least when the owner needed them most. The short timeout now applies only if the reader itself is silent or the session is cancelled. The test is `lookup_waits_for_a_slow_fetch_on_a_live_reader_unless_it_is_interrupted`. The change was not timed by itself.

## Fewer fetches: nothing gained

| Policy | Many databases: pages per request | One of 1,000,000 payments in 6 MiB |
|---|---|---|
| Unchanged | 1.12 | 1.47 |
| A leaf needs two further uses to pass probation | 1.11 | 1.46 |
| The same, and a use of an interior page counts three times | 1.11 | 1.46 |
| Uses count as one for four times as long | 1.11 | 1.47, and a quarter of the commits repeat |

None was kept. The guess was that commits of slow interactive payments promote their leaves, and so displace interior pages. But with many databases, over 95% of the fetches are for leaves of the three large indexes and the payments table. Sizes follow the traffic, so those leaves are about equally unlikely to be used in every database, and the cache can hold only a few percent of them. No order of eviction changes that. Fewer fetches need inserts that do not read the leaves of indexes without unique keys, which are two of a payment's three.

## Huge pages for the code: not kept

The profile is flat over 53 MB of code, which suggested misses of the instruction TLB. An experiment moved the code to anonymous huge pages at startup. Compute nodes of a cell with 400 cold databases then took 291, 284 and 283 µs per request instead of 305, 281 and 295. That is not worth 53 MB in every process, and the loss of symbols in profiles.

## Result

Release builds of `3c2a4991` and `e57a98b9`, alternately, with the whole cell and its client on 8 cores of the busy machine. The second also has the sockets' own thread and larger admissions, which probably give most of the gain.

| | `3c2a4991` | `e57a98b9` |
|---|---|---|
| Requests/s of the command in [performance.md](../docs/performance.md#one-database) | 7,627, 9,921, 9,291 | 10,920, 11,830, 10,848 |
| µs of the owner's thread per request, with 12,000/s offered | 105, 127, 103 | 98, 88, 80 |

These runs cannot show whether an idle machine reaches 20,000/s. Their ratio of 1.2 to 1.4 suggests 16,000 to 18,000.

## What stands in the way

Shares of the owner's thread after these changes, with callees, from 12,700 samples of a build without link-time optimization:

| | Share |
|---|---|
| Commits: B-tree writes 8%, deltas and checksums 5%, the receipt 2%, validation, locks and freeing the transaction | 28% |
| Statements of payments | 18% |
| Prefetching their pages | 8% |
| Bind, portals and the other messages | 14% |
| Requests outside their coroutines: tasks, passing look-ups on, the output gate, replies | 11% |
| Receiving fetched pages, with packing and eviction | 6% |
| Dispatch, replication, the links and the runtime | 15% |

Apart from `memmove` at 5%, no function has over 2%, and packing has fallen from 4.7% to 1.9%. With 400 databases the shape is the same: 17% is in the kernel, packing and unpacking are about 7%, and nothing else exceeds 3.5%. There a request takes 280-310 µs at 1,300 requests/s per node, probably because small batches run on cold CPU caches. No local change that is left gains more than 2%.

Payments take about 68% of the thread, although they are a fifth of the requests. 36,000 requests/s therefore needs their statements on other threads, and the commits alone would then fill most of the 28 µs per request. That was not attempted, for these reasons:

- A commit is atomic only because nothing yields between its last validation and its publication. No type expresses that, so code that is converted to locks would compile and could miss conflicts.
- Sessions, the plan cache, the page store, the pins, the lock table and the history all use `Rc` and `RefCell`. Only the page table has a lock.
- A statement takes its key and row locks as it runs. Each would become a message or a contended lock.
- The output gate and eviction read the state of the log synchronously.
