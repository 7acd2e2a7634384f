# Warm or cold successors

## Problem

A successor starts with an empty cache. When the data is much larger than the cache, each first statement waits for several fetches in a row, and a lazy takeover may only hide its cost in the latency afterwards.

## Options

1. **Cold.** The successor fetches what its requests need.
2. **Warm.** The second node in each group's succession order reads the committed log from a replica every 100 ms. It keeps the pages that commits change and the first 17 pages of each active database, in a second cache of twice the normal size. After a takeover it applies the log up to its marker, and drops the cache if that takes over 300 ms.

Having the owner forward its records was rejected without building it: the owner dies with records in flight, so the successor needs the replicas' log anyway.

The warm successor is `crates/compute/src/warm.rs` in "Try copy deltas, warm successors and a naive takeover" (`3413642`). "Remove the experimental variants" (`0a87844`) removes it.

## Measurement

```sh
scripts/run_experiments.py uncached+databases=1000+cache-mib=11+duration=9{,+WarmSuccessors}
```

That is 1,000 databases with 1,000 payments each, about 450 MB behind 104 MB of cache, at 20,000 requests/s with look-ups of old rows. Zone a freezes. The runs alternate on a 32-core virtual machine, with seeds 1 and 2, and every answer was verified. [The takeover journal](takeover.md) defines the phases.

| | Cold | Warm |
|---|---|---|
| Stall, s | 0.76, 0.65 | 0.59, 0.69 |
| Median payment: opening and cold pages, ms | 91, 46 | 9, 14 |
| Median payment: the same with the backlog, ms | 104, 55 | 37, 51 |
| Slowest payment: the same with the backlog, ms | 182, 116 | 89, 131 |
| Look-up p99 from 1 to 1.5 s after the fault, ms | 9, 9 | 9, 37 |
| Look-up p99 from 1.5 to 3 s, worst half second, ms | 10, 15 | 9, 9 |
| Look-up p99 back at 9-12 ms after the dark gateways' clients, s after the fault | 5, 4 | 5, 4 |
| Pages in the 2 s after the fault: from the warm cache, from log nodes | 0 and 38,000-41,000 | 8,000 and 31,000-33,000 |
| CPU per request before the fault, µs | 620, 598 | 544, 576 |
| Resident memory of the nine compute nodes, MB | 635, 588 | 848, 831 |

Neither holds the whole latency objective at this load: the p99 of pipelined payments is 11-17 ms before the fault.

## What was wrong

- **The guess that a cold successor stays slow.** Within about a second of its takeover it is as fast as before. A cache that holds a quarter of the data misses all the time, so an empty one is not much worse.
- **The guess that warmth removes the time after fencing.** It removes the wait for pages, but much of that returns as backlog: 600 ms of requests have queued, and they still have to run.
- **The guess that the steady cost would show in CPU.** It adds work, yet both warm runs used less. Two runs cannot separate that from noise, so its CPU cost is unknown but small.

## A busy tenant

One cold database at 4,500 requests/s, with 8 MiB of cache and its owner's zone frozen, in one run on eight cores of a busy machine: the successor served 7,400 requests/s in its first full 100 ms, and 5,600 to 7,300 in the next three. The stall was 0.32 s, and the backlog was gone 0.7 s after the fault. In another run, a successor that had been serving for two seconds drained a backlog at 7,000 to 10,000 requests/s. A busy tenant fetches its interior pages within milliseconds, so the owner's capacity decides the recovery, and warmth would add little.

## Choice

Cold. Warmth gained between nothing and 0.1 s of a 0.7 s stall, and nothing in the time until latency recovers. It took a second cache that the first could have used, and it adds a way to serve a stale page. It would be worth another look once detection takes under 200 ms, or where a fetch takes several milliseconds.
