# One batching policy

## Problem

[The first batching](batching.md) left three detectors with thresholds of their own: 128 sessions on a gateway, 24 databases on a compute node and 24 groups on a log node. Rounds also left early by a count of waiters, and polls, rounds and flushes each had a period. One busy database was never batched. A point read of one closed-loop client took about four times as long as on PostgreSQL.

## Method

Servers have 8 cores of a 32-core virtual machine and a network namespace of their own, and clients have 4 more. The sale is `celldb bench --history 20 --pool-size 64 --warm-up 1 --duration 2` on 200 databases of `celldb dev`, with cached data and verified answers. Variants ran in random order, three times each. Wake-ups are the servers' context switches from `/proc/PID/task/*/schedstat`. Packets are TCP segments, clients included.

The runs are short, and equal variants differ by up to 25% in CPU time. In the series marked *contended*, the host withheld 15-66% as much CPU time as the runs used.

## What says that a delay is harmless

Only the last signal was built.

| Signal | Why not |
|---|---|
| Active databases | It misses one busy database |
| The rate | Sixteen closed-loop clients reach any threshold, and a period of 2 ms then caps them at 8,000 requests/s |
| Active sessions divided by the rate | It includes lock waits. A delay lengthens them, which justifies a longer delay |
| The share of requests that follow their session's reply at once | A pool that reuses its newest connection looks like a closed loop, and one such tenant would end batching for all |
| **Mean think time** | By Little's law it counts the idle connections that can absorb a delay, and it excludes our own latency |

A log node has no sessions. The time between a group's appends falls to the period itself under load, and that between its fetches looks like a closed loop. Owners therefore report their think time, in the packet of their probe.

## Each change by itself

CPU µs per request, as the range of three runs.

| Change | Workload | Before | After | Kept |
|---|---|---|---|---|
| Batching one busy database | One database, 4,000/s | 651-764, with 13.8-14.7 packets and 10.1-11.3 wake-ups | 400-481, with 7.5 packets and 6.1-6.3 wake-ups | Yes |
| Polls every 0.5 ms on the wall clock, in place of 0.25 ms after each wake-up | 20,000/s, contended; compute and gateway | 177-181 | 171-175 | Yes |
| Those polls against polls every 0.25 ms on the wall clock | A full cell at 40,000/s on 32 cores, contended, two runs | 394-396; p99 1,090-2,081 ms | 388-393; p99 206-447 ms | Yes |
| Rounds by think time, in place of by databases | The same | 171-175 | 164-177 | Yes |
| Log nodes always poll every 0.5 ms, and flush at each poll | The same; log nodes | 93-101 | 98-109 | Polling only, from 4,000 rounds and fetches a second |
| Log nodes wake once per round and once per finished flush | The same | 93-101 | 86-91 | No: 3% of the total, and a fetch or a late round would wait 2 ms |
| A scheduler slice of 0.1 ms for log nodes and 0.3 ms for gateways, so that they preempt | 24,000/s with a zone down | 168-228 | 179-235, and no better p99 | No |
| Two compute nodes per zone in place of one | The same | 168-228; p99 13-2,015 ms | 220-258; p99 11-88 ms | No: neither meets the objective |

**Page fetches count as load,** so that they share the packets and wake-ups of a poll. That was not measured by itself: a cold sale at 8,000/s overloaded the contended machine with either polling period.

**Flushes stay on their own thread.** An inline flush saves two wake-ups, but a stalled disk would stop heartbeats, barriers and fetches. Asynchronous I/O was not built. In a loop of 8 KiB writes on a loaded machine, `O_DIRECT` with `O_DSYNC` took 194-246 µs of CPU per flush against 281-314 µs, and slept as often, 2.6-2.8 times: this ext4 has no journal and writes the inode too.

## Polls and node counts on a whole machine

The runs above had 8 cores, on which every loop was busy. On an idle 32-core AMD EPYC virtual machine, 40,000 requests/s spread over 15 compute nodes and 9 gateways, so a poll of 0.5 ms finds about two requests, each for another peer. The kernel then has 70% of a gateway's profile and 35% of a compute node's. No function of ours has over 1%.

`celldb demo --fault none --history 20 --rate 40000`, with cached data and verified answers. These are single runs of 7 s with 4,000 databases, each with one change from the row that it names:

| | Variant | µs per request (compute, gateway, log) | Pipelined payment: p50, p99 ms | Look-up: p50, p99 ms |
|---|---|---|---|---|
| A | Unchanged, under `perf` | 439 (222, 99, 118) | 4.7, 27.8 | 3.9, 24.8 |
| B | A, with polls from 1,000/s instead of 4,000/s | 375 (194, 86, 95) | 4.1, 13.8 | 3.5, 8.8 |
| C | B, with polls every 1 ms, from 500/s | 299 (148, 67, 83) | 5.3, 15.7 | 4.6, 7.7 |
| D | C, with rounds every 4 ms | 278 (142, 67, 70) | 6.1, 18.1 | 5.6, 9.5 |
| E | B, with 15 groups instead of 64 | 364 (188, 88, 88) | 4.1, 11.1 | 3.8, 7.5 |
| F | A, with 12 compute nodes and 6 gateways | 338 (172, 74, 92) | 4.0, 9.9 | 3.4, 6.6 |
| G | A, with 9 compute nodes and 3 gateways | 283 (143, 56, 84) | 4.3, 22.3 | 3.6, 15.7 |

With partly cold data (`--cold --databases 2000 --history 400 --cache-mib 8`), A took 529 µs, A with 3 gateways 478, C 447 and D 443. Every such run had a p99 of 0.6 to 2.9 s.

Three alternating runs then compared two polls per batch period, from one arrival per poll, with four:

| Workload | Polls | µs per request | Pipelined p50, ms | Pipelined p99, ms |
|---|---|---|---|---|
| 2,000 databases, 40,000/s | Four | 419, 420, 422 | 4.2-4.4 | 74, 108, 27 |
| | Two | 329, 333, 350 | 5.2-5.5 | 373, 23, 86 |
| One database, 9,000/s | Four | 475, 482, 481 | 3.0-3.2 | 20, 22, 20 |
| | Two | 462, 457, 457 | 3.5-3.6 | 28, 28, 30 |

- **Kept: polls every 1 ms with rounds of 2 ms.** They save a fifth of the CPU time for 1 ms at the median. They begin at 2,000 arrivals/s instead of the measured 1,000, so that a node with idle CPU time adds no latency.
- **Not kept for one busy database.** It saves 4%, and its lock queues lengthen the p99 by 40%.
- **Not kept: rounds of 4 ms.** They save 7% for another millisecond, and nothing with cold data.
- **A local cell has at most 6 gateways.** Three could not carry the peak through a zone loss: two survivors would each need 20,000 × 56 µs. It keeps 15 compute nodes for the same reason, since a cold request takes over 200 µs there.

Neither rule met the p99 objective in these short runs, and the cause of their stalls was not found.

The final code, which also has the engine's and the page store's changes since `e20f9aff`, in three alternating runs of 5 s with 2,000 cached databases at 40,000/s. No build used a profile.

| Variant | µs per request | Pipelined p99, ms | Look-up p50; p99, ms |
|---|---|---|---|
| `e20f9aff` | 432, 433, 432 | 146, 807, 59 | 3.6-3.7; 146, 811, 60 |
| Final | 301, 304, 306 | 16.0, 16.5, 16.6 | 4.5; 7.4, 7.5, 7.7 |
| Final, with 9 gateways | 323, 305, 308 | 17.0, 16.8, 16.4 | 4.5; 7.7, 9.1, 7.6 |
| Final, and log nodes hold barrier replies until their flush ends | 283, 302, 290 | 17.4, 19.1, 102 | 5.1-5.3; 8.3, 9.5, 101 |

- **With polls of 1 ms, 6 gateways save only 3-9 µs** of gateway time against 9.
- **Holding barrier replies** lets them share the packet of the append replies. It saves 1-6% and delays look-ups by 0.7 ms, so it was not kept.
- **One barrier in flight per group** gained nothing for `pgbench -S -M prepared`: 23,408-25,203/s against 23,971-28,321 with 16 clients, and 26,756-27,358 against 26,748-38,411 with 64. It was not kept.
- **With the partly cold data above and a zone frozen after 3 of 9 s,** the final code took 417-429 µs and served 33,845-33,991 of the 40,000 requests/s. The stall was 0.66-1.04 s at the surviving gateways and 5.7-6.2 s at the dark ones. The p99 did not return under 20 ms before the end. This was not run with 9 gateways.

## Locks

Batching one database raised the p99 of its pipelined payments from 4.6-6.7 ms to 11.7-13.1 ms. It has 100 accounts, and an interactive payment holds its payer's lock while its statements wait for rounds. One database at 4,000/s, contended:

| Added change | Pipelined p99, ms | Interactive p50, ms |
|---|---|---|
| None | 20.5, 12.7, 13.1 | 19, 15, 15 |
| `nextval` waits for its reservation, not for all commits | 13.1, 13.1, 11.5 | 15, 15, 13 |
| A lock holder that blocks a session gets its round and flush at once | 16.4, 11.3, 10.3 | 17, 13, 13 |

Neither adds packets, and each gain is about as large as the noise. They did not suffice, so a period of 2 ms now needs a think time of 10 ms, where it first needed 4 ms. Such a database then gets 1 ms. That has not been timed: all figures here are for 2 ms.

## Spinning

A point read passes six sleeping threads in a row, and PostgreSQL's passes two. No saving inside a node changes that ratio. `pgbench -S -M prepared`, contended:

| Threads that spin | 1 client, requests/s | CPU µs | 16 clients, requests/s | CPU µs |
|---|---|---|---|---|
| None | 688-1,409 | 1,029-1,869 | 8,950-10,514 | 165-197 |
| Gateway and owner | 1,112-2,652 | 1,021-1,871 | 13,599-17,269 | 155-183 |
| Log nodes too | 1,381-4,156 | 1,389-2,797 | 7,644-24,240 | 225-443 |

Its worst runs were those in which the host withheld most. A loop therefore yields on every iteration, and stops spinning once those yields have lasted for a tenth of the interval. With that rule:

| pgbench | Before, per second | After | CPU µs before | After |
|---|---|---|---|---|
| select-only, 1 client | 1,863-2,272 | 2,993-4,194 | 616-756 | 1,132-1,664 |
| select-only, 4 | 7,038-8,120 | 8,116-12,855 | 209-255 | 461-679 |
| select-only, 16 | 18,969-21,140 | 24,299-29,990 | 84-94 | 170-206 |
| tpcb-like, 1 | 277-357 | 446-578 | 4,020-5,580 | 5,109-6,310 |
| tpcb-like, 16 | 2,342-2,644 | 2,120-2,926 | 1,061-1,200 | 1,065-1,537 |

**Spinning doubles the CPU time of these reads.** It is on because the cores are provisioned in advance and would be idle, and because the sale never triggers it.

## The idle cell

33 idle nodes send 29,000 packets and wake 20,000 times a second, for heartbeats, probes, pings and load reports between all pairs. No function of ours has over 5% of the profile.

| Contended | Cores | Wake-ups/s |
|---|---|---|
| Unchanged | 1.27, 1.69, 1.48 | 19,700-20,300 |
| All nodes send at the same multiple of 100 ms | 1.02, 1.35, 1.34 | 12,100-13,400 |
| That, and heartbeat threads poll every 4 ms | 1.05, 1.43, 1.42 | 12,800-13,800 |

Neither was kept. Aligning puts 100 ms of CPU time into one burst ten times a second, which I expect, but did not measure, to cost more p99 under load than a sixth of the idle cost is worth. A quiet cell needs fewer pairs that watch each other, or fewer nodes.

Later, ticks stopped visiting groups without work. An owner assesses vacancies only after a report of an owner, the gray zone or the map has changed, and a log node visits only replicas with a timer or a waiting reply. Decisions fall on the same tick as before. An idle region of 19 processes on 8 Xeon cores went from 0.65, 0.64 and 0.70 cores to 0.61, 0.62 and 0.68, in alternating runs that include the other changes of a few commits. Log nodes keep 0.05 cores each, mostly for the passes over all groups that feed pages, look for holes and truncate logs.

Ticks that sleep until the next deadline were not built: heartbeats and probes wake a node more often than its ticks do. Nor does the cell monitor keep its connections. It has 0.6% of the idle profile without TLS, and a new connection is what shows that a node can still accept one.

## Wrong guesses

- **That the polling period was a large cost.** Halving the polls saved 3% on 8 cores, where a loop that is busy for half of the time already handles several requests per turn. Concluding that it never matters was wrong too: on 32 cores it saves a fifth.
- **That a short scheduler slice would shorten the tail** on 8 shared cores. Log nodes woke more often, and nothing else changed.
- **That think time alone would do.** A backlog exhausts a pool, whose think time then falls to zero, so batching ended and the gateways spun at saturation. They took 140-190 µs per request where release 0.1.0 took 70, and one database saturated at 13,700-16,700 requests/s against 17,500-18,600. A node now also batches from 32 requests in flight. That rule has not been timed.
