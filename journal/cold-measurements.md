# The new page path with cold data, on one machine

All runs used a reserved 32-core AMD EPYC virtual machine with one ext4 disk. `docs/performance.md` of commit `2969102d` has the commands that are not given here. No completed run had a wrong answer. The p99 of a phase is the median of its seconds.

## The full model, at 4fde9ab

The plan was a search from 40,000 requests/s down, with three runs at the result. The guess was a load of 4 to 6 minutes. It took 595 s with under 7 cores busy, and ended with 10.2 GB of pages and 36 GB of logs. The cell was terminated at that point, and only one run was completed after its restart. During it and an unfinished second run, the virtual cores waited 359 s for the host in 217 s.

| 14,000/s offered | Served | p99 | CPU | Reads + writes per request |
|---|---|---|---|---|
| Before the fault | 14,304/s | 52 ms | 1,096 µs | 1.61 + 0.41 |
| From 5 s after it | 14,390/s | 34 ms | 896 µs | 1.65 + 0.50 |

The stall was 0.57 s, and 1.47 s at the dark gateways. The remaining runs use smaller models, at f22a440.

## Beside PostgreSQL: 350 databases, 41 MiB

The comparison had handicapped the peer. It now feeds one standby when celldb has a zone down, holds its tenants in schemas so that catalogs do not fill its buffers, has an active background writer, and is vacuumed after the load. The gain of each change was not measured. Its WAL may stay in the kernel's cache. Rounding to whole MiB leaves celldb 39 MiB and PostgreSQL 40.

| System | Offered | Pipelined and look-up p99, ms | CPU, µs | Reads + writes |
|---|---|---|---|---|
| PostgreSQL | 4,000 | 11.1, 8.8 | 850 | 6.21 + 3.20 |
| | 5,657 | 11.1, 10.1 | 698 | 6.03 + 2.58 |
| | **6,727** | 15.3, 11.7 | 658 | 5.93 + 2.35 |
| | 7,336 | 25.5, 20.0 | 682 | 5.93 + 2.16 |
| | 8,000 | 77.3, 43.0 | 704 | 5.66 + 1.97 |
| celldb | 4,000 | 7.2, 5.0 | 1,092 | 1.54 + 1.60 |
| | 8,000 | 10.4, 7.4 | 770 | 1.72 + 1.19 |
| | 11,314 | 16.0, 10.4 | 664 | 1.94 + 0.92 |
| | **12,338** | 13.8, 9.7 | 592 | 1.90 + 0.87 |
| | 13,454 | 26.1, 19.6 | 591 | 2.01 + 0.83 |
| | 16,000 | 1,172, 1,163 | 579 | 2.18 + 0.64 |

For a nominal 699 MB, PostgreSQL stored 2,532 MB of pages and 5,134 MB of WAL, and celldb 993 MB and 35 MB.

## Overload: 350 databases, 5,000 reads per second

`blkio.throttle.read_iops_device` limited the whole cell; writes had no limit. The rate of 1,000/s surged for 11 s. The first run shared the disk with other loads.

| Surge | p99 before | Goodput and p99 in it | From 5 to 11 s after it | Failed | Owner changes |
|---|---|---|---|---|---|
| 3,000/s | 11 ms | 2,177/s, 0.45 s | 928/s, 8.7 s | 9,819 | 0 |
| 9,000/s | 10 ms | 1,308/s, 5.0 s | 721/s, 18.9 s | 86,946 | 0 |

In the second run, reads per successful request rose from 2.1 to 3.9, and to 6.9 after the surge, so the disk stayed at its limit at a rate that it had served before. The cause was not found. One guess is that waiting transactions lose their pages from the small caches and fetch them again; another is a queue on row locks behind slow fetches.

## Size: inconclusive

```sh
celldb demo --cold --reuse --data-dir DIR --databases 12 --history HISTORY --zone ZONE --rate 2000 \
    --warm-up 2 --duration 9 --threads 8 --pool-size 64 --compute-nodes 2 --gateways 1
```

| History | Stall in zones a, b and c, s | At the dark gateways, s |
|---|---|---|
| 50 | 24.64, 0.27, 0.24 | 14.29, 1.10, 1.45 |
| 50,000 | 12.85, 0.24, 1.14 | 1.16, 1.04, 2.26 |

Both series ran at once on 16 cores, beside bulk loads of PostgreSQL and of other cells on the same disk. That was a mistake: the noise exceeds the effect. No request failed. The first run of each series followed its own load, and its long stall is unexplained. The small databases fit in the minimum caches. `scripts/measure_cold_data.py size` runs such a series alone, and has not been run yet.

## Against `cold-baseline`

100 databases at 5,000/s, one run each. The baseline's kernel cache peaked at 240 MiB, far above the model's limit.

| | Failed | Stall, and at the dark gateways | With the zone down: served, p99, CPU, reads + writes |
|---|---|---|---|
| f22a440 | 0 | 0.23 s, 1.23 s | 4,951/s, 13.5 ms, 1,173 µs, 1.75 + 1.44 |
| 6769b6e | 42,915 | 15.3 s, 15.2 s | 1,131/s, 12.5 s, 3,190 µs, 19.71 + 3.76 |

The cached sale, alternately:

```sh
celldb demo --databases 1000 --rate 40000 --history 30 --duration 8 --warm-up 2 --fault none
```

| | CPU, µs | Compute | Log | Pipelined p50, ms | Pipelined p99, ms |
|---|---|---|---|---|---|
| f22a440 | 416, 432, 401 | 208-225 | 101-109 | 4.2-4.9 | 47, 104, 81 |
| 6769b6e | 382, 373, 371 | 193-199 | 85-87 | 4.2-4.3 | 72, 12, 12 |

It costs 12% more CPU, in compute and log nodes about equally. No profile was taken.

## The stall and the overload, again

A test build after the second release, on 20 cores that other builds and tests overloaded, with a load average above 100.

```sh
celldb demo --cold --reuse --data-dir DIR --databases 12 --history 20000 --zone a --rate 200 \
    --warm-up 2 --duration 9 --threads 2 --pool-size 64 --compute-nodes 2 --gateways 1
```

| Zone frozen | Stall, s | At the dark gateways, s |
|---|---|---|
| 5 s after the load of 240,000 payments | 0.33, 0.37, 0.20 | 5.08, 5.28, 5.08 |
| In the next run on the same data | 1.29, 0.33, 0.21 | 5.80, 5.05, 5.05 |

No request failed, and the preceding load made no difference. The dark gateways' clients have a timeout of 5 s. The original command, at 2,000/s with a history of 50, had a stall of 8.85 s in one run. That machine served only about 1,200/s, and p99 was already 3 s before the fault. So the stalls of 13 and 25 s did not recur, but their cause was not proven, and no load of gigabytes was tried.

For the overload, the same data had `--fault none --rate 100 --surge-rate 2700 --warm-up 5 --duration 60 --request-timeout 2`, in a control group with 1,500 reads a second. In both of two runs, p99 of pipelined payments reached 6 to 7 s, and about 34,000 requests failed. It was below 100 ms in the interval from 5 to 7 s after the surge, and at its earlier level of 20 to 65 ms from then on. The processors were overloaded too, so the disk may not have been the only limit.
