# Page fetches, and the cold sale on separate machines

## Problem

At [`cold-baseline`](cold-baseline.md) a full cell held 500 requests/s. Every fetch went to the owner's zone and was repeated after 100 ms, and admission saw only the CPU. [The page store](page-store.md) and [cold reads](cold-reads.md) have their own entries.

## Roofline

A payment changes three random leaves, an old payment needs two, and a ledger page one if its index carries the row: 1.3 to 1.5 pages per request, or 55,000 a second. The test machines' disks read 14,000-16,000 pages/s one at a time and 79,000-88,000 with 32 in flight, at 17-36 µs of CPU each. So the disks need not be the limit.

## Choosing the replica

| Option | Result |
|---|---|
| Always the owner's zone | The busiest tenant reads from one disk |
| A hash of the page | Not built. It suits the page store, where only the serving replica writes an image, but it splits a payment's fetch into three, and sends two thirds of the bytes across zones |
| The owner's zone, until 24 more pages are awaited there than elsewhere | Chosen. With a zone dark, log nodes still served from 445 to 6,200 fetches/s |

A silent replica and a busy one need opposite treatment, and its replies to other fetches tell them apart. The fetcher and the admission rule were never measured by themselves.

## Runs

One run each of `zone-outage`, on 12 machines of 8 cores in the first two rows, and then on 24 of 5.

| Change | Offered | Served with the zone dark | Device operations per request, no fault | Longest payment | Failed |
|---|---|---|---|---|---|
| In place with concurrent I/O, covering index; default client pools | 30,000/s | 27,524/s | 10.8 | 25 s | 0 |
| Log-structured store, packed cache, this fetcher; `--pool-size 300` | 40,000/s | 38,741/s | 2.53 | 11 s | 0 |
| The planned pool; pinned pages; 14 MiB per compute node | 40,000/s | 36,241/s | 2.39 | **41 s** | **9,597** |
| Load as the square of the busy time; 17 MiB; two runs | 40,000/s | 37,726/s, 40,287/s | 2.46, 2.26 | 28 s, 4.8 s | 0 |
| Shedding right after a failover; admission by pinned pages; four runs | 40,000/s | 39,168-39,864/s | 2.24-2.64 | 9.4-15.5 s | 0 |

The failed run looked like a lock convoy, because three tenants got a fifth of their rate while the owner used only 0.88 of a core. The hypervisor had withheld much of the rest. The node was saturated, and [shed no group](ownership-by-load.md#busy-time-is-not-load). The second wrong guess was that polling slept through pending work; it does not.

## What remains

A compute node serves 4,000-5,000 cold requests/s there, with a flat profile: the page cache 14%, SQLite 13%, the kernel 13-16%, allocation 7%. The top tenant needs 4,500, and the [reader thread](hot-tenant.md) does not take cold look-ups. That is the next step, and then the packets: 7 to 9 per request. The event loops of the busiest log nodes never idle, and a third of their time is wake-ups.
