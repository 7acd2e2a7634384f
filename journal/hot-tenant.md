# One busy database

## Problem

One thread limited a database to 9,000-12,400 requests of the sale a second. The same thread decided the cold sale, whose top tenant fell behind at 4,500 a second, sometimes with CPU time to spare.

## Method

A real cell cannot be timed on a machine with a load average of 100 to 500, so `cargo bench -p celldb-session` runs the session server and the engine on virtual time, with hundreds of overlapping sessions and no sockets. Its counts and its virtual rate repeat within 2%. Its CPU time does not: one binary took 30 to 35 µs per request, and 53 to 57 µs when three copies shared a core. The thread mostly waits for memory.

| Part, cached | Share of the profile |
|---|---|
| Queries: execution and encoding | 20% |
| Writes: execution, including replays | 24%, of which B-tree changes are 15% |
| Rebases, including their statements | 14% |
| Commit: receipt, flush, deltas, checksums | 12% |
| Bind | 9% |

No function had more than 7%.

## More threads

[Readers on a shared page table](reader-threads.md) have since replaced the design of this section.

| Option | Result |
|---|---|
| Validate an overtaken transaction and apply its recorded rows | Not built. The statements of replays are 10% of the profile, and two thirds of a write are B-tree changes that would remain. It would save about 4%, and needs a second proof of serializability. |
| Merge an overtaken transaction's pages | Not built. Every payment changes the last leaf of two tables, so pages always conflict. |
| Readers on a shared page cache | Not built. A hit changes the cache, so every node would pay for locks, and plans and catalogs would have to be `Send`. |
| Pass single statements to a reader | Not built. The event loop would keep the coroutine, the connection and Bind, which is most of a point read. |
| Pass whole requests to a reader with its own copy of the pages | Chosen |
| Sockets and rounds on another thread | Not built. [Batching](batching.md) removes part of that cost without a wake-up. It is the next candidate. |

The reader never waits. It applies log records only between queries, so it needs no page versions, and anything unusual is declined and runs on the event loop. Letting it wait for a missing page would either block every other look-up or need old versions of pages that it has never had. The price is that cold look-ups gain nothing.

It serves one database. With several, one tenant's slow queries would delay another's, and the balancer can already move all but the busiest.

| Saturated requests/s, three alternating runs on a quiet machine | Without the reader | With it |
|---|---|---|
| `de3caa1`, 3 compute nodes and 3 gateways, 30,000/s offered | 17,200-17,700 | 18,900-21,000 |
| `3850349`, 15 and 9, 36,000/s offered | 14,100-15,400 | 13,700-16,700 |

0.1.0 served 17,500-18,600 in the second benchmark, so most of the rise from 9,000-12,400 comes from spreading the connections over gateways, or from the machine. The fall between the two rows is not explained. Table locks, a new page cache and batching by think time lie between them, and the gateways' CPU time per request more than doubled. A backlog makes the think time zero, which turns batching off and spinning on, so that is the first suspect. Nodes now batch from 32 requests in flight, which has not been timed.

The load generator was the next limit, at 40 to 47 µs per request on one thread. Its threads now share a database.

## Waits of a cold database

The benchmark's `cold` scenario has 300 sessions, round trips of 5 ms, fetches of 8 ms, 500,000 payments and an 8 MiB cache; `small-cache` has 2 MiB. Every interactive payment needs one rebase, so 0.5 is the minimum.

| Cumulative | `cold`: requests/s | Fetches per request | Rebases per payment | `small-cache`: requests/s |
|---|---|---|---|---|
| Before | 11,609 | 1.45 | 1.22 | 293 |
| Pages of open transactions are pinned | 12,321-12,483 | 1.21 | 0.75-0.76 | 6,168 |
| Recent commits are forgotten gradually, and a rebase gets two time slices | 12,323-12,538 | 1.21 | 0.73-0.76 | |
| Free pages are not fetched, and one time slice again | 12,709-12,744 | 1.20 | 0.60 | 6,199 |

Ranges are three runs, and the others one.

- **Evicted pages.** A payment's leaves left the cache before its commit replayed it. The replay fetched them and was overtaken, and the fifth attempt stopped all commits during its fetches. That made the others wait until their pages were gone too. With the small cache, 12,234 of 20,000 payments took the commit lock; with pins, 624.
- **Free pages.** A commit fetched each free page that it reused, for open snapshots. All waited for the same page, one won, and the rest started again with the next. A bulk load leaves free pages, as does a `DELETE`. A page that is free in every open snapshot is now overwritten unread.
- **Old versions.** A commit gave each replaced page to every open snapshot, and each reference counted against the limit. With 500 sessions, an earlier form of the scenario failed with "snapshot too old". Each version now belongs to one snapshot.

With the small cache, replays still fetch: receipts, and the siblings of leaves that split.

## Admission by pinned pages

On separate machines, a node with about 1,000 backlogged connections of three tenants doubled its page misses and lost over half of its rate. The benchmark shows the same rise with one tenant, probably because the pages of open transactions displace the interior pages. Pins measure that working set, so a database now begins no transaction while it has pinned its share and has 16 pages in flight. The second condition keeps idle transactions from blocking it.

| One database, 5 MiB, one run of 50,000 requests each | Fetches per request | Rebases per payment | Requests/s with unlimited CPU and disks |
|---|---|---|---|
| 60 sessions | 1.21 | 0.52 | 2,582 |
| 1,000 sessions | 3.35 | 1.86 | 20,953 |
| 1,000 sessions, shares of half the cache (chosen) | 1.47 | 0.70 | 14,095 |
| 1,000 sessions, shares of a quarter | 1.31 | 0.61 | 8,228 |

A real node is limited by the first two columns. Shares of a quarter would make the last one the limit: 5,202 with 3 MiB. With 14 MiB and 300 sessions the rule changes nothing.

## Wrong guesses

- **The remaining rebases would come from time slices or from the table of recent commits.** Neither change moved the count. A debugger showed that 4,736 of 4,795 discarded attempts were commits, which led to the free pages. The longer slice was removed. Gradual forgetting stayed, because one long report otherwise makes every open transaction repeat a statement.
- **The reader would take 30% off the event loop,** as the profile suggests. In the benchmark it took 10%, from 34.5 to 30.9 µs in one run. The loop still takes the cache misses on each session, and payments are over half of its time.
- **`memcmp` would be comparing keys.** Half of its 6.5% compared the empty names of portals. An empty `Box<str>` has a dangling pointer, which probably makes glibc's masked AVX-512 load take a microcode assist. Another 1.2% compared pages 64 bytes per call. Both are gone; neither gain exceeds the noise of a timing.

## Tests

The random concurrency test and the fault simulations run again with readers, as tasks that are paused and replaced at random. `reader.rs` compares the answers to 32 kinds of request and change with and without a reader, and runs one on a real thread.
