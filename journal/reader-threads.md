# Reader threads on a shared page table

## Problem

One database should serve 36,000 requests/s of the sale with cold data, which leaves its owner's thread 28 µs for each. It took 108 µs at 8,000 requests/s, and saturated there. The [first reader](hot-tenant.md) had its own copy of the pages, declined every miss, and did not start with a cache under 128 MiB.

| Part of the owner's thread: 200,000 payments, 8 MiB of cache, a busy machine | Share |
|---|---|
| Payments: Bind, statements and commit | About 36% |
| Look-ups: Bind and statements | About 20% |
| Sending fetches and appends, mostly the kernel's wake-up of a log node | 14% |
| Ticks, rounds and replies of log nodes | 7% |
| Dispatch of requests | 6% |
| Sending replies | 3% |
| Caching fetched pages | 3% |

## Options

| Option | What it can remove | Result |
|---|---|---|
| The reader keeps its copy, and repeats a look-up after a miss | The look-ups | Not built. A cold look-up would run twice, each reader would apply every commit, and the copies would divide the cache. |
| Readers use the owner's page table and snapshots | The look-ups, and most of their fetch messages | Chosen |
| Sockets on another thread | 17% before the readers, 8% with them | Not built. Merged fetches removed half of it without another wake-up. |
| Statements of writing sessions on several threads | All but the commit, which is 40% of a payment | Not built. Locks, write sets, the history, sequences and sessions are all bound to one thread. |

## Design

- **One lock per database** covers its cached pages, old versions and fetches in flight. Only the owner adds and evicts pages, so the eviction queues, pins and spill files need no lock. A reader takes it once per page and batch. Locking is 0.9% of the owner's profile, waits included.
- **The owner keeps a batch's snapshot open.** A reader checks under the lock that it still is, so a timeout or a stopped reader needs no handshake.
- **A reader's miss is an entry in the table,** which the owner sends in its next turn. Misses of up to 16 pages share a fetch. The owner also sends these entries before any fetch of its own, so a reader that ends leaves nobody waiting.
- **Adding a page and ending its fetch are one critical section.** Otherwise a reader's prefetch could request a page between the two steps of a commit, and its reply would replace the newer version.
- The simulator runs readers as tasks that pause at random, so it covers all but the lock. One test has three real threads read during commits and evictions.

## Result

A saturated cold database serves 12,100 to 12,600 requests/s instead of 8,200 to 9,200, in three alternating runs on an idle machine. The host withheld under 2 CPU seconds in each. That compares two commits, so it includes the [smaller changes](native-engine-cost.md#a-busy-database-with-cold-data) and those to log nodes, polling and admission. The readers were not timed by themselves: on the shared machine one binary served between 2,800 and 5,400 requests/s, which hid any difference.

The owner now has about 80 µs per request. In its profile at saturation, payments took 60% before the smaller changes, dispatch 12%, sockets 11%, the driver 7% and fetches 4%. Payments alone thus exceed the 28 µs of the target, even with the 1.3 times of a profile-guided build. Only writing sessions on several threads can reach it, and the commit's 25% would then fill most of the budget.

## Wrong guess

**A loop that is 60% busy needs help.** With 300 cold databases, nodes reached that at 2,700 requests/s, because small batches are inefficient, and started readers that only added CPU time. They now start at 80%.
