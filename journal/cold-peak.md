# The full cold cell at peak, on one machine

## Problem

One 32-core machine should hold 4,000 databases with cold data at 40,000 requests/s, through the loss of a zone. That had not been run with the native engine. **It does not: the machine's one disk saturates at 28,000 to 37,000 requests/s, depending on the state of the merges.**

All runs had a 32-core AMD EPYC virtual machine to themselves, with one virtio disk, 33 nodes and the clients. They are single runs of release builds without a profile. Every answer was verified, but the exploratory runs skipped the final audit. CPU times and waits for a core are from each thread's `schedstat`, and disk figures from the device's counters. [performance.md](../docs/performance.md) has the commands.

## Where the time goes

Commit `8dc16267` with TLS, at 40,000 requests/s, and a zone frozen 6 s into the measured 18 s. It served 32,300/s, so a request took 31 µs of the disk where [the limit](#the-limit) is 13. The last request ended over 4 s after the load did.

| | Half the rate, no fault | Peak, before the fault | Peak, 6-11 s after it |
|---|---|---|---|
| Served per second | 20,000 | 31,000-34,000 | 31,000-35,000 |
| Pipelined payments: p50; p99 | 9-13 ms; 17-55 ms | 74-88 ms; 4.9-7.2 s | 62-126 ms; 11-14 s |
| Requests pending at the clients | Under 500 | 42,000-75,000 | 148,000-171,000 |
| Compute event loops, in cores: running; waiting for a core | 6.7; 0.6 | 8.9; 3.2 | 8.2; 0.4 |
| The busiest of them, running | 0.68 | 0.76 | **0.95** |
| Gateway event loops | 2.4; 0.6 | 3.2; 2.3 | 3.4; 0.7 |
| Log event loops and flushes | 3.4; 1.5 | 2.9; 2.4 | 2.5; 1.5 |
| Page threads | 1.4; 0.5 | 3.0; 1.8 | 2.9; 0.6 |
| Compression and merges | 0.9; 0.3 | 1.5; 0.6 | 1.3; 0.5 |
| Clients | 2.1; 0.9 | 2.9; 2.8 | 3.3; 1.1 |
| All cores: user; kernel; interrupts; idle | 10.3; 4.3; 1.9; 13.3 | 15.9; 6.1; 2.8; 7.0 | 14.2; 5.5; 3.1; 8.3 |
| Disk reads per second; mean latency | 24,400; 0.8 ms | 57,400; **4.1 ms** | 63,000; **3.9 ms** |
| Disk writes per second; mean latency | 10,100; 0.6 ms | 4,000; 3.1 ms | 3,400; 2.8 ms |
| MB read and written per second | 177; 188 | 283; 276 | 276; 264 |
| Operations in the disk's queue, by Little's law | 26 | **250** | **252** |

**The cell waits for its disk,** while a quarter of the cores are idle. In earlier saturated runs a fetch spent 13-50 ms on its log node, so most of that wait is for one of the node's 64 slots.

**The last payments waited in their clients' pools.** The median is a hundredth of the p99, so few tenants hold the backlog. They are presumably the busiest, whose pools have the least margin; latency was not recorded per tenant. At 28,000/s, the last ones coincided with the backlog of the dark gateways' clients, who return together after 5 s.

The load took 181-197 s in five runs. Its tail is [the largest databases](bulk-load.md#results), which have one connection each.

## The limit

On a file of 1 GB, `fio` reads 85,000 blocks of 2.5 KB a second, or writes 2.6 GB/s in large ones. In the cell, the saturated disk did 68,500 operations with 490 MB a second, 61,000 with 580 MB, or 51,600 with 710 MB. A line through those points gives 9.4 µs per operation plus 0.72 µs per KB.

| Per request, without a fault | Operations | KB | Disk time, µs |
|---|---|---|---|
| Floor: 1.05 fetched pages of 2.4 KB, and 0.2 payments of 1.4 KB on six logs | 1.05 | 4.2 | 13 |
| Measured at 36,000/s, right after the load | 1.44 | 14.3 | 24 |
| 30 s later, saturated | 1.64 | 19.1 | 29 |
| 70 s later | 2.00 | 22.0 | 35 |

The peak leaves 25 µs per request. The floor would allow 77,000 requests/s, so the cell is at 2.2 to 2.7 times the limit. Two things stand in the way:

- **Merges take a third of the disk.** On six of the nine log nodes they read 150 MB/s and wrote 125 MB/s, for 43 MB/s of flushes. Fewer merges cost reads or space, as [below](#deferring-merges).
- **Reads per page rise with the queue.** 3-6% of the fetched pages needed more than one record while the disk kept up, and 20-38% once it did not. The cell then stays saturated at a rate that it had served before.

Next comes the busiest compute node, whose event loop ran for up to 0.95 of the time. The profile of those loops is flat: no function has over 3.5%, and packing and unpacking pages have 6.4% together.

## Why reads rise

A replica stores an image only for a page that it has just served, and a patch otherwise. An owner left its zone's replica once it awaited 24 pages more there. With every disk queue long, all owners did so, and read from replicas with patches. The local replica then missed those fetches, and stored patches too.

A second cause is that a slow transaction commits after its pages have left the log node's cache of a few MiB. [disk-time.md](disk-time.md) counts both.

## Options

`demo --cold --databases 1500 --rate 34000 --pool-size 200 --threads 8 --request-timeout 2 --ramp-up 8 --warm-up 10 --duration 45 --fault none`, each on newly loaded data. This smaller model has smaller write buffers, and is overloaded at that rate. The columns are thirds of the run.

| | Served per second | Device reads per request | Pages with several records | Cores that the host withheld |
|---|---|---|---|---|
| Unchanged | 28,300; 9,400; 20,500 | 1.87; 2.24; 2.14 | 44%; 52%; 52% | 1.3; 17.5; 4.4 |
| **Another zone only if it answers twice as fast** | 30,700; 24,400; 13,700 | 1.67; 2.07; 2.11 | 28%; 50%; 53% | 0.1; 0.1; 11.9 |
| Deferred merges | 25,700; 23,300; 18,200 | 2.03; 2.36; 2.63 | 50%; 62%; 62% | 5.4; 5.5; 5.0 |
| Both | 34,000; 23,900; 18,800 | 1.58; 2.31; 2.61 | 23%; 56%; 59% | 0.1; 0.1; 0.1 |

The withheld time makes the rates incomparable, and it also starts the overload earlier. So the rule for the zone is kept on weak evidence: it lowered the reads at the start in both pairs, and raised them nowhere. **It does not end the feedback,** since half of the pages still need several records after 30 s.

### Deferring merges

The commit "Defer merges while fetches queue at the disk" paused merges while the mean fetch took over 2.5 ms, and then planned them at 60% of garbage and a growth of 12, instead of 40% and 6. It saved a fifth of the bytes for 30 s. But patches accumulated, so the last third needed 2.6 reads per request instead of 2.1. The next commit removes it. The wrong guess was that garbage costs only space.

### Others

These were phases of 8 s in one run of the full model at 36,000/s, whose state drifted more than any of them changed it.

| Change | Result |
|---|---|
| Leaving the zone at 256 awaited pages instead of 24 | The same reads before the saturation, which it did not prevent |
| Write buffers of a half instead of a quarter of `log_cache_mib` | 7.1 KB written per request in one phase and 9.5 in the next, against 8.3-9.9 |
| No scrubbing; writes of 64 KiB; rounds of 4 ms; polls of 0.5 ms | None ended the saturation |
| Shedding groups within the zone, so that they keep their page replica | Built, but no timed run had a handoff, so it was dropped |

Not tried: a replica that writes images of the pages that an owner has evicted, fewer copies of the pages, and a dictionary for the compression.

## Gateways

`demo --databases 4000 --rate 40000 --history 30 --duration 15`, cached, with a frozen zone:

| Gateways per zone | Stall, s | p99 of pipelined payments over the run, ms | Busiest gateway, cores | CPU per request, µs |
|---|---|---|---|---|
| 2 | 0.60 | 328 | 0.76 | 268 |
| **3** | 0.32 | 42 | 0.59 | 274 |

With two, the dark gateways' returning clients delayed the others for 4 s. A large local cell has three again, as the capacity plan says. That was not what limited the cold cell, which had three in all runs above.

## The cached objective

Without a fault, the cached cell misses its p99 of 10 ms only for pipelined payments. The likely cause is that an interactive payment holds its payer's lock for about 20 ms, and a cached database has 100 accounts. Phases of 6 s at 40,000/s, before the [output gate](../docs/sessions.md#the-output-gate) was narrowed to the commits that a statement has read:

| Polls every | Pipelined p50, p99, ms | Look-up p50, p99, ms | CPU per request, µs |
|---|---|---|---|
| **1 ms** | 5.2, 17 | 4.6, 8 | 322 |
| 0.5 ms | 4.6, 15 | 3.8, 8 | 400 |
| 0.25 ms | 4.1, 11 | 3.2, 8 | 428 |

None meets it, so the period stays.
