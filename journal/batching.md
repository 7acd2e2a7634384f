# When to send a round, and when to wake up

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

The stall is the figure that matters most, so a local region on a large machine runs 9 compute nodes and 6 gateways.
