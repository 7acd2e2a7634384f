# What the fixes after the fourth release cost

The fixes add work to every statement: a check of each new plan, exact column sets, a record of the objects that a statement uses, overflow checks in three crates, and one check per append. They also undo two [exemptions from the output gate](bug-tags-bypass-output-gate.md). All were timed together, not each by itself.

Each table has three runs per commit, alternating, on one 32-core AMD EPYC machine that ran nothing else. "Withheld" is the time that its virtual CPUs waited for the host's during the whole run. No run had a wrong answer.

## The sale

```sh
celldb demo --databases 2000 --rate 20000 --compute-nodes 3 --gateways 2 --history 5 --duration 12 --fault none
```

| | `84ff84c6` | `f61644f3` |
|---|---|---|
| CPU per request, µs | 375, 369, 365 | 360, 433, 395 |
| p50 of interactive payments, ms | 19.1, 19.3, 19.1 | 19.3, 22.5, 19.7 |
| p99 of pipelined payments, ms | 8.5, 8.3, 8.3 | 8.3, 23.0, 8.9 |
| Retries | 0 | 0 |
| Withheld, s | 5, 3, 0 | 2, 42, 1 |

The median CPU time is 7% higher, and the ranges overlap.

The same with `--databases 4000 --rate 40000 --duration 18` and a frozen zone, on an earlier commit of the fixes:

| | `84ff84c6` | `f01a83ba` |
|---|---|---|
| CPU per request, µs | 260, 359, 398 | 304, 252, 280 |
| Longest payment at the surviving gateways, s | 1.2, 22.7, 40.6 | 14.8, 1.6, 1.8 |
| Failed requests | 0, 0, 21,140 | 0, 0, 0 |
| Withheld, s | 2, 736, 994 | 267, 1, 147 |

The host decides these figures. The two runs without withheld time agree within 4% in CPU time. A cell that the host starves at its peak falls behind for tens of seconds with either commit.

With cold data and a frozen zone (`--cold --reuse --databases 1000 --rate 10000 --duration 18`), the host withheld at most 6 s:

| | `84ff84c6` | `7433962c` |
|---|---|---|
| CPU per request, µs | 754, 747, 758 | 760, 741, 751 |
| Longest payment at the surviving gateways, s | 0.22, 0.24, 0.26 | 0.19, 0.25, 0.24 |

## Interactive transactions

`scripts/compare_transactions.py --duration 3 --repeats 1`, in commits/s, in the same runs as the first table:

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
