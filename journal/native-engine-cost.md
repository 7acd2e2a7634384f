# The sale on the native engine

## Problem

A prototype ran the sale's engine work 3.8 times as fast as e20f9aff on 4,000 small databases. The complete engine was expected to take a third of the time, with at most 1,600 log bytes per payment, no more cold pages, and stored bytes of at most twice the data.

**The three counts are met, and the time is not: it is 0.7 to 0.9 of e20f9aff's.**

## Counts

| | e20f9aff | Native |
|---|---|---|
| Log bytes per payment, `cargo bench -p celldb-engine -- cost` | 2,892 | 1,406 |
| Log bytes per commit, `cold` | 3,709 | 1,439 |
| Fetched pages and round trips per request, `cold` | 1.31, 0.87 | 1.11, 0.79 |
| The same for the first payment after a takeover | 20.5, 2.52 | 18.8, 2.25 |
| Uncompressed page bytes per payment | 355 | 398 |
| Page files of all replicas after `celldb demo --cold` with 300,000 payments, without logs, one run | 229 MiB | 211 MiB |

The last row is 1.8 and 1.6 times the nominal 450 bytes per payment. Half-empty pages cost cache, but compression removes their zeros on disk.

## Time

Release builds on a 32-core guest with a load average of 80 to 210. The versions of a column ran at the same time, because consecutive runs differed by more than the versions do.

| µs per request | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| 4,000 databases, engine alone (`cost`, wall time): e20f9aff | 17.2 | 32.2 | 23.1 | 18.6 |
| Native, first version | 17.7 | 36.8 | 21.5 | 19.8 |
| Native, with the changes below | 16.1 | 42.2 | 20.1 | 16.1 |
| One busy database with its sessions (`cargo bench -p celldb-session -- cached`, CPU time): e20f9aff | 43.0 | 63.4 | 60.7 | |
| Native, with the changes below | 38.4 | 44.3 | 51.5 | |

Run 2 of `cost` is the exception: the native engine was slower there, and all three took about twice their usual time.

## A whole cell

`celldb demo --cold --databases 500 --history 1000 --cache-mib 8 --rate 15000 --duration 15 --warm-up 4`, three alternating runs on a quiet 32-core machine. The caches held over half of the data, so this is only partly cold. The right column includes the changes to page merging and admission.

| | e20f9aff | Native |
|---|---|---|
| Server CPU per request, µs | 702-722 | 655-691 |
| Of which compute nodes | 317-327 | 293-309 |
| Read and written KiB per request | 6.5, 13.4-14.2 | 3.9-4.0, 7.0-7.1 |
| Stall at the surviving gateways, s | 0.27 | 0.26-0.29 |

The engine halves the bytes written, but the path between the processes still decides the CPU.

## Where the time goes

Shares of `cost`, with their callees:

| | Share |
|---|---|
| B-tree descents | 24%, of which 17% find a cached page and wait for its first lines |
| Commit, without its descents | about 25%: copying, comparing and checksumming about nine pages, the receipt, and releasing locks |
| Beginning a transaction | 5%, nearly all in first touches of a session's and a database's allocations |
| Operators, expressions, locks, read and write sets, the allocator | The rest, with no function above 3% |

Descents and page images are the same work as in e20f9aff, and alone take about 0.4 of its time. Removing all of the executor would therefore not reach a third. The guess that SQLite's interpreter dominated this benchmark was wrong: [its own profile](engine-cost.md) was already led by waits for memory.

## Changes

They were measured together, at about 10% in three runs of four. The noise hides each by itself, so the table gives its function's share of the profile before and after.

| Change | Share |
|---|---|
| Prefetch only the used lines of a page, before its atomic count; search a table by interpolation | Page look-up and search together: 21.9% to 21.4%, of a smaller total. The wait has mostly moved |
| One thread's lock table passes from database to database | 1.6% to under 0.4%, and an idle database keeps no table |
| Validation looks up no table if no commit has followed the snapshot | 1.5% to under 0.4% |
| Readers of the history are in an inline array | 1.3% to 0.5% |
| A transaction and its snapshot are freed at their end, instead of by the next one | 4.4% to about 3% |

## A busy database with cold data

Consecutive runs on the shared machine differed by more than any one change. So a temporary build of `cargo bench -p celldb-session` switched each change on or off at random every 1,000 requests, and a regression over 600 such blocks gave each one's effect. Switches that did nothing came out at up to 2%, so smaller figures are noise. The build had no link-time optimization, and 200,000 payments.

| Change, by itself | `cold` | `cold-reader` | `cached` | Kept |
|---|---|---|---|---|
| Validation compares a hash of the first key field before it computes a key | -5.3% | -4.3% | -4.1% | Yes |
| A thread reuses the small blocks that it has freed last, ahead of mimalloc | -3.3% | -2.5% | -3.9% | Yes |
| A commit does not search for missing pages if its writes have found none | -2.8% | -1.7% | +1.4% | Yes |
| The search path is a parsed field of the settings | -1.9% | -0.5% | -2.4% | Yes |
| A statement skips the prefetch that its pipeline has done | -0.9% | -0.5% | -1.2% | Yes |
| A further round of a prefetch repeats only the searches that missed | -0.8% | +0.2% | +0.5% | Yes |
| A page that was read since the last attempt is not packed | -1.0% | -1.3% | +1.9% | Yes |
| A page that was read within 256 reads is not prefetched | -1.1% | -0.7% | 0.0% | Yes |
| A lock request is tested against the union of the holders' modes | -0.6%, -0.9% | | -1.8% | Yes |
| The buffers of freed old versions are reused | -1.1%, -0.3% | | -1.4% | Yes |
| An eighth of the cache stays unpacked, instead of a 32nd | -3.0%, -1.3% | | +0.3% | No: it displaces pages |
| Packing copies runs of blocks | -1.6%, +0.7% | | +1.0% | No |
| Unpacking does so | -0.1%, -1.7% | | -0.9% | No |
| All lines of a page are prefetched before it is packed | -1.6%, -0.5% | | -0.2% | No |
| The same before a commit copies it | +0.3%, -0.2% | | 0.0% | No |

Only the first four exceed the noise. Keeping the packed form beside the unpacked one, so that packing again is free, took 3% of the cache and failed two tests of fetch counts.

The wrong guess was that cold data adds a few expensive functions. A request took 38 µs with cached data and 94 µs with cold data, but the profile kept its shape: Bind and the session table slowed down as much as the B-trees. The probable cause is that copies of pages, about 50 KB per request, displace code and session state from the second-level cache. The machine has no hardware counters to confirm it. Without huge pages for the heap, one run took 14% longer.

## Not tried

- Descending all trees of a commit in step, so that their misses overlap.
- Page addresses in interior pages' entries, which would save the two misses of the hash table per level.
- One allocation for the parts of a session, and one for those of a database.
- One record for several commits, so that the last leaves are copied, compared and checksummed once.
- Recording the changed ranges of a page, instead of copying and comparing all of it.
