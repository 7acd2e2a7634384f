# How many transactions a database begins per turn

## Problem

While another database is active, a database began [4 transactions per turn](tenant-isolation.md) of the event loop. An independent tester (a model) found that this costs a saturated tenant 11-19% of its throughput, and the busiest tenant of a cell always has neighbours.

## Method

One tenant of the sale saturates its owner with 300 connections and cached data, and 30 other databases of that owner send 100 or 1,000 requests/s together. There are six gateways, the MTU is 1,500, and the owner's event loop has a core to itself. One build changes its rule at random every second, 8-14 times per variant. Figures are medians, and every answer is verified. The host was short of CPU, so a request cost 2-3 times as much as on a quiet machine, and about as much as on the separate machines.

## Options

| Neighbours | Limit | Owner's CPU, µs per request | Gateways' CPU, µs | Neighbours' look-ups: p50, p99 ms |
|---|---|---|---|---|
| 100/s; 1.2 and 7.1 ms alone | 4 | 146 | 111 | 5.3, 11.0 |
| | 16 | 120 | 87 | 10.8, 18.8 |
| | 48 | 116 | 82 | 11.3, 22.7 |
| | 4 while a neighbour has a request, otherwise 48 | 115 | 83 | 11.1, 19.3 |
| | That, and 64 per turn on the gateways | 118 | 81 | 11.0, 21.2 |
| 1,000/s; 5.7 and 17 ms alone | 4 | 201 | 158 | 11.6, 27 |
| | 8 | 189 | 144 | 15.1, 40 |
| | 16 | 164 | 122 | 22.5, 74 |
| | 48 | 165 | 115 | 22.8, 61 |
| | 4 while a neighbour has a request, otherwise 48 | 202 | 154 | 10.1, 26 |
| | 48, and 64 per turn on the gateways | 160 | 110 | 22.0, 60 |
| The same, a noisier run; 2.0 and 5.3 ms alone | 4 | 144 | 107 | 6.2, 11.2 |
| | 16 | 131 | 95 | 11.4, 22.3 |
| | 4, with rounds every 2 ms; every 4 ms | 177; 147 | 127; 114 | 5.4, 10.8; 6.5, 13.4 |

- **No rule gave both.** 16 has the whole gain, 9-18%, and adds about 5 ms to a neighbour's request. A third of the gain is in the kernel, and the rest is spread over all functions, as warmer CPU caches would be.
- **Limiting only while a neighbour has a request was a wrong guess.** What was admitted before that request arrives still makes its turns long. With busier neighbours the limit always applies.
- **Fewer rounds** do not explain the gain.
- **The gateways' limit stays at 16.** 64 saves at most 4% of their CPU time.

## Decision

5 ms triple the latency of a cell on one machine with cached data, and add a third to that of a cell across zones. So the limit follows the latency that requests have anyway: one transaction per 0.4 ms, from 4 to 16. On separate machines a round trip spends 5-7 ms in its owner, which gives 12-16.

That latency is measured only while no database has over 32 concurrent requests. Otherwise larger batches would raise it, and so justify themselves. A tenant can still raise it with slow requests before it begins a backlog, which costs its neighbours the figures of 16.

Two alternating pairs of builds each, with neighbours at 1,000 requests/s. A distant quorum is modelled by log nodes that run for 3 ms of every 10:

| Log nodes | Limit | Tenant's requests/s | Neighbours' p99, ms; without the tenant |
|---|---|---|---|
| Slow | 4 | 5,964; 6,061 | 19.7, 20.5; 14.5, 13.3 |
| | By latency | 6,624; 6,853 | 23.8, 24.4; 13.9, 12.9 |
| Fast | 4 | 5,399; 5,608 | 8.5, 9.2; 7.3, 4.8 |
| | By latency | 5,264; 5,191 | 10.1, 7.7; 5.5, 4.7 |

All of this precedes the [link thread](link-thread.md), which takes the kernel's part off the event loop, and so should leave less to gain. Nothing was measured on separate machines.

The test is `batches_of_a_backlog_grow_with_the_latency_without_one` in `celldb-session`.
