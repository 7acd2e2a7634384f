# When to send a round, and when to wake up

[One policy](batching-policy.md) has since replaced the thresholds and the polling period below.

## Problem

The first version sent a quorum round whenever the event loop had something to send, and started an `fdatasync` whenever the previous one had ended. At a full cell's load it cost 300-350 µs of CPU per request, a third or more of it on the log nodes. The profile had no hot function of ours. Its top entries were `finish_task_switch` and `_raw_spin_unlock_irqrestore`: the cost of going to sleep and of waking another thread, which is 20-50 µs on these virtual machines. A flush costs about 55 µs whatever its size.

Batching "by itself" had been the plan: a busy loop finds more input per turn. That guess was wrong, because a cell with idle capacity for a zone loss is by design never busy. Each loop woke for nearly every packet.

## Options

All runs: `celldb demo --fault none --databases 4000 --rate 40000 --history 30 --pool-size 84 --duration 8`, 32 virtual cores, 6 compute nodes, 3 gateways, one run per row. The host was noisy and the busiest compute node was close to saturation, so p99 varied by 100x between rows for reasons unrelated to the option, and is left out.

| Round spacing | Flush spacing | Polling period: gateway and compute / log | CPU µs: total (compute, gateway, log) | Look-up p50, ms |
|---|---|---|---|---|
| none | none | none | 300 (128, 57, 115); 353 in an earlier run | 2.1 in the earlier run |
| 2 ms | 2 ms | none / 0.5 ms | 249 (112, 63, 74) | 3.0 |
| 2 ms | 2 ms | 0.4 ms / 0.5 ms | 231 (103, 53, 75) | 4.5 |
| 2 ms | 2 ms | 0.4 ms / none | 222 (97, 50, 76) | 3.8 |
| 2 ms | none | 0.4 ms / none | 248 (99, 51, 98) | 3.8 |
| none | 2 ms | 0.4 ms / 0.5 ms | 241 (110, 49, 82) | 2.8 |
| 1.5 ms | none | 0.25 ms / 1 ms | 237 (106, 56, 75) | 3.7 |
| 3 ms | 3 ms | 0.8 ms / 1 ms | 176 (82, 43, 51), default pools | 6.9 |

Each change by itself, from the pairs of rows that differ only in it:

- **Spacing flushes** saves about 22 µs per request.
- **Spacing rounds** saves about 10 µs once flushes are spaced and polling is coalesced.
- **Coalescing wake-ups** on gateways and compute nodes saves about 18 µs, and costs about 1 ms per client round trip at a period of 0.4 ms.
- **Coalescing on log nodes** saves nothing once flushes are spaced, and costs 0.7 ms. It was dropped.
- Doubling every period saves another 45 µs, but leaves no room under the 10 ms objective, and the busiest tenant's pool then ran out of connections.

## Choice

Rounds and flushes 2 ms apart, and a polling period of 0.25 ms on gateways and compute nodes.

A delay only pays if other requests arrive during it. Sixteen `pgbench` clients on one database send nothing until they are answered, so for them a 2 ms round would simply be a cap of 500 round trips a second each. The rate of requests cannot tell that case from the sale; the number of independent senders can. Each node therefore counts the distinct databases, sessions or groups that it saw in the last 100 ms, and batches only above a threshold. A round also leaves early when half as many requests wait as there are active databases.

## Fewer nodes are cheaper, and fail over worse

The same request costs less on a busier thread, whose caches stay warm: 65 µs on 3 compute nodes against 97 µs on 6. But the stall of a zone loss is set by the headroom that is left to work off the backlog. With `--fault freeze --duration 15`, one run each:

| Compute nodes | Gateways | Stall | At the dark gateway | CPU µs per request |
|---|---|---|---|---|
| 6 | 3 | 4.23 s (`--pool-size 84`) | 10.2 s | 191 |
| 6 | 6 | 1.37 s | 3.9 s | 225 |
| 9 | 6 | 0.68 s | 3.3 s | 244 |
| 12 | 6 | 0.66 s | 3.4 s | 269 |

The stall is the figure that matters most, so a local region on a large machine first ran 9 compute nodes and 6 gateways. That was still fewer than the 15 and 9 that `celldb plan` gives the same cell, and it showed. The busiest tenant sends 4,500 requests/s, and its owner, with a ninth of the others on top, sat at its limit of 8,000 to 11,000. Whenever the hot spot moved or the dark gateways' clients came back, that tenant fell behind for seconds.

`celldb demo --databases 4000 --rate 40000 --history 30 --duration 18`, with flushes 0.5 ms apart and two seeds per row. The host withheld from 7% to 44% as much CPU time as the runs used, most of all in the first seed's runs.

| Compute nodes, gateways | `busy_cpu_percent` | Stall, s | Highest p99 of the second wave, ms | CPU µs before the fault |
|---|---|---|---|---|
| 9, 6 | 80 | 6.95, 1.03 | 6,849, 922 | 319, 310 |
| 12, 6 | 95 | 1.24, 1.04 | 1,130, 918 | 350, 333 |
| 12, 6 | 80 | 5.96, 1.46 | 5,865, 844 | 334, 317 |
| **15, 9** | **95** | 2.05, 0.63 | 1,155, 211 | 374, 394 |
| 15, 9 | 80 | 0.69, 0.72 | 391, 165 | 390, 387 |
| 15, 9 | 65 | 0.67, 0.61 | 541, 240 | 394, 410 |

A lower threshold showed no consistent gain and made up to 13 handoffs per run, so it stays. The planned pool costs a quarter more CPU per request, and is now the default on a machine of 30 cores.

It also has a higher p99 while nothing fails, since its 33 processes share the machine with the clients. Two more seeds of each pool alternated on another machine, whose host withheld 37 to 226 s of CPU time per run:

| Compute nodes, gateways | Stall, s | At the dark gateways, s | Handoffs | p99 of the six seconds before the fault, first seed, ms |
|---|---|---|---|---|
| 9, 6 | 0.77, 1.20 | 4.33, 4.36 | 5, 13 | 8-15, in the least contended run |
| 9, 9 | 0.94, 3.72 | 3.77, 3.62 | 6, 12 | 24-30 |
| 12, 9 | 0.81, 3.21 | 3.51, 4.26 | 2, 9 | 18-30 |
| **15, 9** | 0.85, 1.03 | 3.52, 3.52 | 0, 0 | 18-27 |

## One schedule for the whole cell

Each node spaced its rounds or flushes from its own last one, so a payment waited up to 2 ms for a round and again up to 2 ms for a flush, and a log node woke once for each compute node. Now all compute nodes send when the wall clock shows a multiple of the period, and log nodes flush 0.5 ms later. The 10 ms ticks are on the same grid and share those wake-ups.

`celldb demo --fault none --databases 4000 --rate 40000 --history 30 --duration 7`, 9 compute nodes and 6 gateways, one run per row unless it has two figures. CPU is that of three seconds in the middle of the run.

| Rounds | Flushes | Other | Polling | CPU µs | Pipelined p50 / p99, ms | Interactive p50, ms |
|---|---|---|---|---|---|---|
| 2 ms, unaligned | 2 ms, unaligned | | 0.25 ms | 310, 294 | 4.9 / 373; 4.8 / 676 | 13 |
| 2 ms, aligned | At least 1.5 ms apart | | 0.25 ms | 292 | 4.4 / 40 | 12 |
| 2 ms, aligned | At least 1.5 ms apart | Nap | 0.25 ms | 297 | 4.7 / 1,442 | 13 |
| 2 ms, aligned | Aligned | Nap | 0.25 ms | 281 | 4.9 / 9.0 | 13 |
| 2 ms, aligned | Aligned | Nap, Reno in place of BBR | 0.25 ms | 284 | 4.9 / 8.7 | 13 |
| 2 ms, aligned | Aligned | Nap, 16 admissions per database and turn | 0.25 ms | 281 | 4.8 / 8.5 | 13 |
| 2 ms, aligned | Aligned | Nap | 0.5 ms | 261 | 5.6 / 10.5 | 17 |
| 2 ms, aligned | Aligned | Nap | 0.5 ms, aligned | 260 | 4.8 / 9.8 | 16 |
| 3 ms, aligned | Aligned | Nap | 0.25 ms | 258 | 6.4 / 12.2 | 17 |
| 3 ms, aligned | Aligned | Nap | 0.5 ms, aligned | 246 | 5.7 / 12.3 | 18 |
| 3 ms, aligned | Aligned | Nap | 1 ms, aligned | 219 | 6.8 / 18.1 | 25 |
| 2 ms, aligned | Aligned | Nap, 6 compute nodes, 3 gateways | 0.5 ms, aligned | 209 | 5.1 / 10.6 | 17 |
| 2 ms, aligned | Aligned | Nap, 3 compute nodes, 3 gateways | 0.5 ms, aligned | 181 | 7.1 / 326 | 24 |
| **2 ms, aligned** | **Aligned** | **Aligned ticks; later builds on other machines** | **0.25 ms** | **269, 296, 304, 311** | **3.8-4.8 / 7.2-13.4** | **12-15** |

The nap is a sleep of a log node after the first message of a period, meant to collect the others with one wake-up. It saved nothing and cost 0.4 ms, and was dropped. I had estimated that alignment would save 45 µs. It saves 10 to 20, about as much as two machines differ, and takes about 0.9 ms off the median payment. Every row that is cheaper by more than the noise leaves no margin under the objective, so the periods stay.

The runs with a p99 of hundreds of milliseconds were not explained at the time. Later runs with a count of the time for which the host withheld CPUs suggest the cause: see "When the host withholds CPU" in `docs/performance.md` of commit `2969102d`.

## What did not help

| Change | Result |
|---|---|
| One round in flight at a time, for up to 0.4 ms, for the clients of one database | pgbench select-only with 16 clients, loaded machine: 13,500 and 11,100 per second against 11,600 and 14,500. The clients already move in step |
| mimalloc for SQLite and the C library too | 286 and 267 µs against 304 and 269 |
| That, and one code generation unit | 263 and 262 µs |
| That, and whole-program link-time optimization | 279 and 274 µs against 296 and 311 on a noisier machine, for a build of 341 s in place of 140 s |

None was kept. In a profile of a busy compute node no function has more than about 5%, and the leading ones wait for memory: copying pages, allocating, and finding a page. A node that is saturated, and so has no wake-ups, still takes 68 µs per request. With 45 µs on the gateway and 65 µs on the log nodes, 180 µs is about the floor of this design on these machines. A third of PostgreSQL's CPU would need the gateway and the owner in one process, or a kernel whose wake-ups are cheap.

## With a zone down

With six replicas a commit waits for the fastest four, which hides a round that reaches one log node after its flush. With four it waits for all, and such a round costs 2 ms more. The same command as above, 9 compute nodes and 6 gateways, two seeds per row. The p99 is the median of the last five whole seconds, for pipelined payments.

| Rounds, ms | Flushes, ms | Other | p99, ms | CPU µs with a zone down: compute, gateway, log |
|---|---|---|---|---|
| 2 | 2 | | 11.6, 10.1 | 105, 61, 57; 98, 55, 48 |
| 2 | 1 | | 457, 8.2 | 109, 62, 65; 98, 56, 56 |
| **2** | **0.5** | | 7.2, 8.6 | 105, 60, 59; 97, 55, 56 |
| 1 | 1 | | 30, 9.6 | 123, 63, 74; 109, 57, 70 |
| 1 | 1 | Polling every 0.125 ms | 8.2, 5.8 | 122, 66, 73; 114, 64, 68 |
| 1 | 0.5 | Flushes 0.25 ms after rounds | 11.4, 10.5 | 114, 59, 84; 117, 60, 80 |

The large values are backlogs of the busiest tenant. More rounds cost the compute nodes 10 to 20 µs that they cannot spare after a failover. More flushes cost only the log nodes, 2 to 8 µs, since a flush happens only when something waits. Log nodes therefore flush every 0.5 ms while any of them is silent.

## A saturated node

The hot tenant's 9,276 payments/s looked like a regression from 14,530. It was not: the older build gave 8,636 and the newer 8,594, one after the other on one loaded machine. The profile did show a fifth of the owner's time in `writev`, because one database is too few for batching, and each time slice ended with a round.

| Rule, 256 connections to one account on loopback | Socket writes/s | Payments/s |
|---|---|---|
| A round per turn | 7,273-8,325 | 9,234, 7,656, 9,796 |
| **Rounds 2 ms apart while a database's run queue is full** | 4,293-4,828 | 10,248, 8,277, 13,398 |
| A round waits until it has a half, or all, as many requests as are in flight | 6,851-8,176 | No gain: rounds already carried about ten payments, as many as were in flight |

The pairs of the first two rows alternated. With a request timeout of 1 s they showed no difference: a saturated client spends its connections on requests that time out in flight. The comparison with PostgreSQL had that flaw too, for both systems, and now lets the backlog drain.
