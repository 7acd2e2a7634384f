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

## Not tried

- Descending all trees of a commit in step, so that their misses overlap.
- Page addresses in interior pages' entries, which would save the two misses of the hash table per level.
- One allocation for the parts of a session, and one for those of a database.
- Recording the changed ranges of a page, instead of copying and comparing all of it.
