# Sockets on a second thread

## Problem

All writes of a database run on one event loop, and the busiest tenant of the sale [saturates its owner's](time-breakdown.md). On separate machines the kernel has 20-25% of that loop's time, and TLS and decoding come on top. None of that work needs the engine's state.

An independent tester (a model) moved it to a spinning thread as an experiment. The loop's time per request fell to 0.90 on loopback, and to 0.67 with TLS, an MTU of 1,500 and a light neighbor. An earlier [sender thread](interactive-transactions.md) had been removed because it spun too, which took 3.2 cores of a full cell.

## Options

| Question | Option | Result |
|---|---|---|
| How the thread learns of output | It spins | Not built: a machine has 3 cores, and its tunnel takes 0.75 of them |
| | The loop wakes it for each batch | Not built: a wake-up [costs more than the write](transport.md#batching) that it saves |
| | **It polls, and only a quorum round wakes it** | The loop makes no system call for a reply or a fetch, and one poll collects several turns' messages |
| Who collects the sockets' events | The loop's runtime | Not built: input would wait for the end of a turn twice |
| | **The thread's runtime** | The descriptor is duplicated and registered there when the connection moves |
| Where the link's state lives | In queues that both threads lock | Not built: every node would pay for the locks, and a late delivery could overtake `Disconnected` |
| | **On the loop, whose task relays batches** | Aborting that task ends the deliveries at once. A connection that has not moved runs the same code as before |
| Who decodes | **The thread** | It takes the copy of each fetched page off the loop. It was not timed by itself |

Tokio's own wake-ups did not suit either direction. Each one from another thread writes to an `eventfd`, and a `LocalSet` with runnable tasks takes only one per 31 polls. So both threads queue their notifications, and the other thread delivers them together.

## Measurements

One cold database with 300 connections and TLS, saturated, on 8 virtual cores that it shared with compilers. The machine ran at less than half of its usual speed, so only the ratios count. One process alternated the variants in random order, four times 1.5 s each. Every answer was verified.

| Packets | Polls | Requests/s, each phase | Event loop, µs per request | Link thread, µs |
|---|---|---|---|---|
| Up to 64 KiB | No thread | 3,698, 3,791, 3,950, 4,042 | 201 | |
| | 0.25 ms | 4,249, 4,269, 4,665, 5,255 | 180 | 31 |
| | 1 ms | 4,584, 5,045, 5,262, 5,466 | 173 | 25 |
| 1,500 bytes | No thread | 2,521, 2,543, 2,559, 2,768 | 270 | |
| | 0.25 ms | 3,091, 3,487, 3,595, 3,909 | 204 | 51 |
| | 1 ms | 3,363, 3,607, 3,618, 3,835 | 202 | 46 |

Without TLS, and with the moving average below, five phases of 2 s served 5,185-5,856 requests/s without the thread and 6,871-8,391 with it. The loop took 158 and 129 µs per request, and the thread 15.

On a saturated node the two threads together use as much CPU time as the loop did alone, or less. The period matters little, so it is at most 0.5 ms: a hot tenant's pool also runs out when its latency grows.

On a node that is not saturated, the polls are additional wake-ups. With 300 cached databases at 7,000 requests/s on three compute nodes, whose loops ran for half of the time and often waited for a core:

| Polls | Event loops, µs per request | Link threads, µs | Whole cell, µs |
|---|---|---|---|
| No thread | 217 | | 570 |
| 0.5 ms | 186 | 65 | 597 |
| 1 ms | 185 | 58 | 600 |

That first policy started the thread after one busy sample of 100 ms, and stopped it only after a whole second below 50%, so bursts kept it running. It now follows a moving average.

Clients with a think time under 2 ms never get the thread, unless they have a backlog. Two polls would be most of their round trip. Nor does a loop that is busy with a long query and has less than one arrival per poll. The first version lacked that condition, and would have delayed the query's neighbors for no gain.

Closed-loop `pgbench` on one cached database, in three alternating runs of 3 s, per second:

| Workload, clients | Thread disabled | Thread permitted | It ran |
|---|---|---|---|
| `tpcb`, 32 | 1,360-1,445 | 1,275-1,434 | No |
| `tpcb`, 96 | 1,460-1,495 | 1,461-1,584 | Yes |
| `hot_account`, 96 | 1,915-2,008 | 2,051-2,122 | Yes |
| `orders`, 32 | 648-676 | 618-672 | No |
| `orders`, 64 | 538-641 | 572-587 | Yes |

## On separate machines

[One cell](time-breakdown.md#one-cell-in-turn-with-84ff84c6) showed a tenth less time on the loop and no more requests served, because its tenants waited for latency and not for the CPU. The thresholds were raised to 90% and 70% for that reason.

## Open

- The rate of one cold database on an idle machine has not been measured with the thread, nor has the latency of a saturated tenant's neighbors.
- The thread starts even if the machine has no idle core. In a full cell on 32 cores its polls may add about one core.
