# What the fixes after the fourth release cost

The fixes add work to every statement: a check of each new plan, exact column sets, a record of the objects that a statement uses, overflow checks in three crates, and one check per append. They also undo two [exemptions from the output gate](bug-tags-bypass-output-gate.md). All were timed together, not each by itself.

Each table has three runs per commit, alternating, on one 32-core AMD EPYC machine that ran nothing else. "Withheld" is the time that its virtual CPUs waited for the host's during the whole run. No run had a wrong answer.

## The sale

Each run executed these two commands with a release build. A commit's first run loaded its cold data, and the other two reused it.

```sh
celldb demo --databases 2000 --rate 20000 --compute-nodes 3 --gateways 2 --history 5 --duration 12 --fault none
celldb demo --cold --reuse --data-dir DIR --databases 1000 --rate 10000 --duration 18
```

All twelve demos passed and served the offered rate without a failed request.

| | `84ff84c6` | `c6924d5d` |
|---|---|---|
| Withheld over both commands, s | 236, 106, 1 | 198, 16, 1 |
| **Cached data, no fault** | | |
| CPU per request, µs | 401, 376, 338 | 408, 367, 366 |
| p50 of pipelined payments, ms | 5.9, 5.0, 4.7 | 5.6, 4.9, 4.8 |
| p99 of pipelined payments, ms | 13.4, 9.3, 8.1 | 12.2, 9.4, 8.2 |
| p50 of interactive payments, ms | 21.6, 19.5, 18.9 | 21.0, 19.2, 19.1 |
| p99 of look-ups, ms | 10.9, 7.7, 6.9 | 9.9, 7.7, 7.1 |
| Longest payment, ms | 60, 50, 42 | 51, 44, 41 |
| Retries | 0, 0, 0 | 0, 0, 0 |
| **Cold data, a frozen zone**; latencies at the surviving gateways | | |
| CPU per request, µs | 954, 958, 861 | 965, 845, 888 |
| p50 of pipelined payments, ms | 9.4, 8.1, 6.4 | 9.0, 6.3, 6.4 |
| p99 of pipelined payments, ms | 301, 31.2, 13.0 | 111, 16.1, 13.1 |
| p50 of interactive payments, ms | 24.7, 23.2, 19.8 | 24.6, 20.0, 19.8 |
| p99 of look-ups, ms | 266, 20.1, 10.2 | 74.2, 10.6, 10.3 |
| Longest payment, s | 0.46, 0.36, 0.25 | 0.25, 0.23, 0.25 |
| Longest payment at the dark gateways, s | 5.11, 5.08, 5.08 | 5.18, 5.08, 5.08 |
| From the fault until the p99 is under 20 ms, s | Not within the run, 1, 1 | 8, 1, 1 |
| Retries | 387, 387, 388 | 386, 386, 388 |

The ranges of CPU time overlap. Its medians are 2% and 7% lower with the fixes, but that is no gain: the host withheld more from the old commit. Only the third pair ran undisturbed. In it, **the fixes cost 8% more CPU time with cached data and 3% more with cold data**, mostly on the compute nodes (154 to 171 µs, and 371 to 389 µs), and the latencies in the table agree within 3%. One pair does not establish a difference of that size.

### Earlier commits of the fixes

The same commands, each in turn with `84ff84c6`:

| | `84ff84c6` | With the fixes |
|---|---|---|
| Cached, `f61644f3`: CPU per request, µs | 375, 369, 365 | 360, 433, 395 |
| p99 of pipelined payments, ms | 8.5, 8.3, 8.3 | 8.3, 23.0, 8.9 |
| Withheld, s | 5, 3, 0 | 2, 42, 1 |
| Cold, `7433962c`: CPU per request, µs | 754, 747, 758 | 760, 741, 751 |
| Longest payment at the surviving gateways, s | 0.22, 0.24, 0.26 | 0.19, 0.25, 0.24 |
| Withheld, s | At most 6 | At most 6 |

The cold figures of `84ff84c6` itself are lower here than above, so compare commits only within a table.

The cached command with `--databases 4000 --rate 40000 --duration 18` and a frozen zone:

| | `84ff84c6` | `f01a83ba` |
|---|---|---|
| CPU per request, µs | 260, 359, 398 | 304, 252, 280 |
| Longest payment at the surviving gateways, s | 1.2, 22.7, 40.6 | 14.8, 1.6, 1.8 |
| Failed requests | 0, 0, 21,140 | 0, 0, 0 |
| Withheld, s | 2, 736, 994 | 267, 1, 147 |

The host decides these figures. The two runs without withheld time agree within 4% in CPU time. A cell that the host starves at its peak falls behind for tens of seconds with either commit.

## Interactive transactions

`scripts/compare_transactions.py --duration 3 --repeats 1`, in commits/s, in the same runs as the cached sale of `f61644f3`:

| Workload | Level | `84ff84c6` | `f61644f3` | Medians |
|---|---|---|---|---|
| `hot_account` | `READ COMMITTED` | 4,880, 4,641, 4,741 | 3,773, 3,730, 3,601 | -21% |
| `orders` | `READ COMMITTED` | 1,960, 1,815, 1,997 | 1,428, 1,490, 1,271 | -27% |
| `tpcb` | `READ COMMITTED` | 3,276, 4,051, 3,936 | 3,108, 3,363, 3,098 | -21% |
| `hot_account` | `SERIALIZABLE` | 4,496, 4,404, 4,585 | 4,296, 4,474, 3,843 | -4% |
| `orders` | `SERIALIZABLE` | 1,687, 1,624, 1,624 | 1,652, 1,739, 1,524 | +2% |
| `tpcb` | `SERIALIZABLE` | 3,431, 4,066, 3,978 | 3,145, 3,467, 2,968 | -21% |

The losses match what the exemptions had gained: each statement at `READ COMMITTED` now waits for a round, and `tpcb` increments busy rows, whose tags wait for durability. That is the price of never sending a stale or non-durable tag, so the fixes stay.

## The fixes of outages

The cached `celldb demo` on an otherwise idle machine of 32 cores, alternately. The fixes were timed together, not one by one. In the third pair the host withheld CPU for 748 and 473 s.

| | `55c9144b` | `8d1846d1` |
|---|---|---|
| CPU per request, µs | 482, 470, 825 | 471, 480, 658 |
| Longest payment at the surviving gateways, s | 0.32, 0.27, 29.8 | 0.27, 0.25, 6.8 |
