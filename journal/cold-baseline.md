# The sale on cold data, before any work on it

`cold-baseline` is commit 6769b6e. Its page path is that of the first release.

## The model

Every earlier figure had about 54 MB of payments, all cached. The scale model has 18 million payments and 476 MiB for pages.

| Question | Options | Choice |
|---|---|---|
| Bounding the kernel's cache | A memory cgroup needs root, and also charges the nodes' heaps. Direct I/O would change the code to be measured. | `POSIX_FADV_DONTNEED` every 50 ms, with `cachestat` to report the peak: at most 4 MB per log node below. It starts write-back early, so it inflates the count of writes. |
| Loading | With 23 MiB per compute node, each payment of the largest tenant would wait for several pages. | Load with large caches, then restart the compute nodes. Loading and auditing took 7.6 minutes below. |
| Reusing data | A snapshot doubles 23 GB, and differs for PostgreSQL. Deleting a run's payments changes the pages. | Find the payments of earlier runs by key, until they add up to the merchants' balances. The first version probed 256 keys in every database, which took 34 s on cold pages. |

## Separate machines

Nine server machines and two clients, each with 6 virtual AMD EPYC cores, 2 ms apart. The cell is that of `celldb plan`: 9 log nodes, 15 compute nodes and 9 gateways. The hypervisor withheld up to 2 cores of a machine. One run per rate.

```sh
scripts/run_region.py configure hosts.toml --cold    # then start, create, load, restart
scripts/run_region.py run zone-outage --rate-per-cell RATE --warm-up-seconds 10 --phase-seconds 15 \
    --bench-arguments="--pool-size 64"
```

The scenario `zone-outage` came after 6769b6e, in ecb6b6d. Probes of idle databases add about 700 payments a second to each rate. The first row has `--probe-period 20`, and the last the default pool size.

| Offered | Served without a fault | Pipelined p99 then | Served with a zone dark | Longest payment | Failed requests | Device reads and writes per request, without a fault |
|---|---|---|---|---|---|---|
| 500/s | 533/s | 0.15 s | 663/s | 0.94 s, and 3.3 s at dark gateways | 0 | 18.3 and 9.9 |
| 1,000/s | 1,717/s | 0.34 s | 1,474/s | 43 s | at least 108 | 22.8 and 16.8 |
| 2,000/s | 2,655/s | 0.51 s | 1,889/s | 43 s | at least 253 | 19.0 and 12.4 |
| 6,000/s | 2,241/s | 14 s | 1,557/s | 51 s | at least 143,082 | 25.8 and 11.2 |

No answer was wrong, in audits of 55 million rows. **The highest rate that held through the zone loss is 500 requests a second**, an 80th of the peak, and no rate met the latency objective.

## One machine

The same cell and its clients on a reserved 32-core AMD EPYC virtual machine with one ext4 disk, a different one for each commit. A zone freezes after a third of the run, and each figure covers both phases. One run per column.

```sh
celldb demo --cold --reuse --data-dir DIR --pool-size 64 --rate RATE
```

The rates below 1,000 also have `--duration 60 --probe-period 15`, so probes add about 200 payments a second instead of 700.

| Commit | 6769b6e | 6769b6e | ba5d921 | ba5d921 | ba5d921 |
|---|---|---|---|---|---|
| Offered | 1,000/s | 2,000/s | 250/s | 500/s | 1,000/s |
| Served, probes included | 594/s | 571/s | 470/s | 702/s | 649/s |
| Failed requests | 9,549 | 39,518 | 0 | 0 | 6,656 |
| Stall; clients stop retrying after 40 s | 47 s | 50 s | 0.39 s | 0.61 s | 47 s |
| At the dark gateways | 48 s | 50 s | 3.1 s | 3.1 s | 47 s |
| Databases writable again | 3,995 | 2,904 | 4,000 | 4,000 | 4,000 |
| Pipelined p99 | | | 29 ms | 52 ms | 43 s |
| Device reads and writes per request | 53.9, 16.9 | 53.2, 15.6 | 24.1, 20.1 | 20.0, 14.3 | 51.0, 16.6 |
| Compute cache: hit rate, misses per request | 78.6%, 14.4 | 78.7%, 14.1 | 76.0%, 6.2 | 76.8%, 5.6 | 77.8%, 14.0 |
| Log node cache: the same | 3.0%, 64.6 | 2.8%, 64.9 | 1.2%, 50.4 | 2.3%, 37.3 | 2.9%, 63.3 |
| Server CPU per request | 11.0 ms | 11.8 ms | 6.8 ms | 5.6 ms | 10.6 ms |
| Peak of the kernel's cache | 72 MiB | 193 MiB | 71 MiB | 51 MiB | 178 MiB |

**500 requests a second held, and 1,000 failed.** No answer was wrong. The failed runs were overloaded before the fault: requests from the warm-up are among their failures. The nodes had 399 MiB for pages, so with the kernel's peak two failed runs exceeded the limit of 476 MiB.

**The load first did not fit on the disk.** At 6769b6e it took all 77 GB of free space in three minutes, and the demo stopped with `53100`. Commit 8c3100e stopped at 57 and at 62 GB. The guess is that the logs grow faster than checkpoints truncate them. The loader now repeats a refused batch for up to 120 s. At ba5d921 it took 404 s, peaked at 56 of 79 GB, so did not need that, and left 16 GB.

## Where to look

- A request costs about 30 device operations, not the 9 that a single database suggested. The guess is that the cache, 91 KB per database, does not hold even the upper levels of the small tenants' trees.
- On one machine, log nodes miss 4.5 to 8 pages for each page that a compute node misses. Read-ahead, scrubbing and repeated fetches were not counted separately.
- Goodput falls under overload, and falls further when the zone returns: to 795/s with 89 reads per request. Clients time out and retry, fetches are repeated, and the returning replicas catch up on the same thread.
