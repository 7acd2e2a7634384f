# One abusive tenant, and overload

## Problem

A tenant with 1,500 busy connections raised its neighbours' p99 from under 10 ms to hundreds. Databases already took turns in the compute node's admission queue, and statements already had time slices.

All figures: 100 neighbours at 4,000 requests a second, 3 s per run, data on tmpfs, three gateways and three compute nodes each pinned to a core. The host had 32 virtual cores and a load average of 90 to 200 from other work, which put the p99 without an abuser anywhere from 6 to 10 ms. Without pinning, each event loop spent a quarter of its time waiting for a core, and no option below made a visible difference.

## On the compute node

With 1,500 connections running the sale, the abuser's compute node was saturated. Turn-taking did not help, because the abuser used all of the 48 admissions per turn that others left, and a neighbour's request needs about four turns.

| Admissions per database and turn | Time slice, µs | Look-up p50, ms (2.2-2.4 alone) | Look-up p99, ms |
|---|---|---|---|
| 48 | 500 | 3.8, 3.5, 4.1 | 12.9, 9.3, 15.5 |
| **4** | **500** | 2.6, 2.3 | 13.0, 9.9 |
| 4 | 200 | 2.4, 2.4, 2.8 | 9.3, 8.0, 10.0 |
| 1 | 100 | 2.0 | 7.0 |

A shorter slice also helps against scans (p50 3.2 ms at 500 µs, 2.3 ms at 200 µs). It was not adopted: a lone busy database completed 10,900 and 9,600 requests a second with it, against 15,700, 12,000 and 11,200 without, and scans were within the target anyway (p99 8.4 ms against 8.3 ms). For the same reason the limit of 4 applies only while another database is active. The sale at 20,000 requests a second cost 83 and 93 µs of compute time per request without the limit, and 89 to 96 µs with it, which is within this host's noise.

## On the gateway

The wrong guess was that this was the whole problem. It never reproduced hundreds of milliseconds. `SELECT 1` on 1,500 connections did: it costs the gateway more than the compute node, so the queue formed in the gateway's first-in, first-out task list.

| Gateway limit per database and turn | Neighbours' look-up p99, ms |
|---|---|
| None, and 48 admissions | 338 |
| None, and 4 admissions | 130 |
| 16 requests | 15.0, 13.4; with the script's client 13.7, 19.3, 18.9 |
| **16 requests and replies** | With the script's client 7.4, 7.8, 7.5 |

Pacing only requests left bursts of replies, up to all 1,500 at once. The abuser lost nothing by the limit on requests: 51,000 and 71,000 queries a second without it, 67,000 and 57,000 with it.

A limit on requests *in flight* was rejected without a trial. Requests that wait for a lock would occupy it and keep out the holder of the lock.

## The engine's queue

An admitted request could wait for its database's time slice without a bound, holding a coroutine. A timeout there would have refused one of a few dozen concurrent reports, which PostgreSQL would run. Instead the queue's length is bounded at about 128, and further requests stay in the admission queue, which already has a timeout and a cheap refusal.

## Three times capacity

One cell on four cores; `scripts/measure_isolation.py --scenarios overload`, before and after the limits above:

| | Peak, requests/s | Goodput at 3x | Takeovers | Recovery, s |
|---|---|---|---|---|
| All zones | 27,800; 30,600 | 109%; 102% | 0; 0 | 0.8; 0.8 |
| A zone frozen | 20,700; 26,300 | 158%; 67% | 0; 0 | 1.1; 1.0 |

Both 158% and 67% suggest that the host's other load changed between the runs. Alternating 35,000 and 90,000 offered requests a second with a zone frozen gave 84%, 101% and 98%, and the server's CPU time per request stayed the same (139-153 µs against 140-156 µs), so overload does not make requests dearer.

## The script's other scenarios

`--scenarios tenant`, medians of three runs: 8.6 ms without an abuser, 8.8 ms with scans, 9.3 ms with the sale on 1,500 connections, and 8.5 ms with `SELECT 1` on them.

`--scenarios cell`, as ratios of cell B's p99 to the runs without a fault:

| Cell A | Relay threads share 4 cores: direct | router | 2 cores per cell's relays: direct | router |
|---|---|---|---|---|
| 10x load | 0.87 | 1.82 | 1.41 | 1.24 |
| Reconnect storm | 0.98 | 1.25 | 1.44 | 1.32 |
| Zone frozen | 1.05 | 1.01 | 1.00 | 0.94 |
| Frozen | 1.30 | 1.22 | 1.20 | 1.09 |

With six relay threads on four cores, the overloaded cell doubled the other's p99 through the router, compared with the direct path. With separate cores the two paths are equal, so the script now pins them. These runs do not establish the 10% limit: the runs without a fault ranged from 5.0 to 8.4 ms, and the direct path, which shares no process with cell A, shows ratios from 0.87 to 1.44. That needs a quiet host.

## Scans again: shorter slices after a preemption

Beside 16 scans the neighbours' p99 went from 1.64x to 2.57x. Part of that is the divisor: the p99 without abuse fell from 5.2 to 4.0 ms, with aligned rounds and a quieter machine, so the earlier 8.5 ms would already have been 2.1x. The rest is within the spread of single pairs. Shedding was a wrong guess: with it off, an 8-core machine gave 1.3-1.8x, against 0.9-1.4x with it.

A request waits for one 0.5 ms slice in each of its turns. A shorter slice for everyone had cost a lone busy database its throughput, so now only a transaction that has already been preempted gets one, and only while another database is active. It lasts as long as the other work of the turn, from 0.1 to 0.5 ms, so that a busy node does not starve it.

| Slices after a preemption; 32 cores, one build | The neighbours' p99 beside scans, ms | Ratio |
|---|---|---|
| 0.5 ms | 6.6, 6.1, 22.0 | 1.53, 1.39, 5.0 |
| **0.1-0.5 ms** | 4.1, 7.1, 4.3 | 1.06, 1.65, 1.08 |

Three pairs each, not alternated, so they do not exclude outliers like the 22 ms, which had no handoff and whose cause is unknown. On two 8-core machines, alternating the builds with 12 pairs each, the scans added a median of 0.6 ms to the look-ups' p50 before and 0.35 ms after. The cost to the scans was not measured.

## Goodput of 88%

It was one run at three times the peak, divided by the best of three shorter runs. On 8-core machines, goodput at 75,000 requests/s was 0.82-1.25 times that of the preceding run at 36,000, with a median of 1.11 in eight pairs, and CPU per request did not rise with the offered rate. The load generator's own CPU per request moved with the servers', so the machine's speed varied. On 32 cores the search's best run gave 30,208, and the same offered rate 21,737-23,360 afterwards; whether the machine or the grown cell was slower is not known.

Nothing in the product was changed. The script now pairs each overload with a new run at the peak's rate. Its first version also reported no recovery on a one-core cell in many runs; the abuser's loading could outlast the observer, and now precedes it.
