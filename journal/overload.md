# Admission by delay

Three decisions: a controller for standing queues at any resource, a window for the disks, which acts at once, and a budget for refusals.

# Standing queues

## Problem

A fault test with 240 closed-loop clients on one database waited in vain for refusals. Its transactions took 0.95 s at the median, at 270 a second. The first guess, row locks, was wrong: nine tenths of them were queries of 4 ms without any lock. 128 statements waited for the thread, which is the fixed limit, and the other clients waited just under the 0.5 s of the admission queue. A slower engine had passed by luck.

## Options

| Option | Result |
|---|---|
| A lower limit on statements that wait for the thread, or a shorter timeout | Not built. Either fails again at another speed, and sees neither locks nor the quorum |
| The age of the oldest running request | Not built. It takes waiters for a long transaction's lock for overload |
| The minimum latency of an interval, as in CoDel | Not built. A tenant's fast requests hide the queue of its others |
| **The total latency of the requests that finish in a tick** | Chosen. By Little's law it counts the requests that make progress, and it costs two additions per request |
| A limit of the throughput times 0.1 s | Alone it collapses if the latency has another cause than a queue. **It now grows while the throughput is under 90% of that without a limit** |
| A controller per database only | With 200 databases and a saturated thread it changed nothing that could be seen: payments took 2-3 s at the 99th percentile. **The same controller now also runs per node** |
| A database's share of the node's running requests, instead of its share of the limit | A mistake: equal pools each stayed just below the mean, so nothing was held |

Drivers do not retry `53000`, so the controller is lenient. It ignores up to 128 requests of a database and 512 of a node, and queues that last under 3 s. Lock waits count one fifth for a database and not for the node: 240 clients on a row that passes 1,000 transactions a second get no refusal.

## Result

The fault test with a query of 15,000 rows instead of 100,000, in a test build on a busy machine, one run:

| | Queries/s | p50, p99, ms | Refusals/s |
|---|---|---|---|
| In the first 3 s, without a limit | 710 | 297, 597 | 0 |
| With it | 640 | 156, 316 | 200 |

In a model of the queue, 240 clients are shed at 270 to 1,500 transactions a second without a loss of throughput, and accepted ones take under 150 ms on average.

With three saturated compute threads, in three alternating runs of a release build without link-time optimization on an otherwise idle machine with 32 AMD EPYC cores:

```sh
celldb demo --json --cold --databases 200 --history 600 --compute-nodes 1 --gateways 1 --threads 4 --fault none \
    --rate 4000 --surge-rate 40000 --pool-size 400 --request-timeout 2 --hot-spot-period 100 --duration 33 --warm-up 2
```

| In the last of the surge's 11 seconds | Goodput/s | Refusals/s | Look-up p99, s | Pipelined payment p50; p99, s | Recovery, s |
|---|---|---|---|---|---|
| Without the controller | 10,235; 9,785; 9,355 | 870-940 | 0.59; 0.59; 0.67 | 0.51-0.55; 8.0-8.3 | 8; 8; 8 |
| With it | 8,658; 8,209; 7,404 | 5,500-6,000 | 0.22; 0.22; 0.22 | 0.26-0.30; 3.2-4.9 | 6; 5; 6 |

Latencies are those of accepted attempts, and recovery is as defined below. The host withheld 3-11 s and 2-17 s of CPU. Two seconds later, the payments' p99 was 8.6-9.4 s without the controller and 1.8-2.0 s with it. **It costs 15-21% of the goodput,** which is then about 70% of the 11,200-12,600/s of the surge's first second, so the goal of 90% is missed. The cause was not profiled. A refusal takes a coroutine and a parse, and equal shares favor small tenants, whose pages are cold.

**Not solved.** A refusal takes 0.5 s, so a client with a fixed pool and an open-loop demand queues in its own pool. Time in a gateway's sockets is not seen.

# The disks

## Problem

A database held its new transactions only once it had 16 fetches in flight itself. Hundreds of databases below that limit queued seconds of reads together, every admitted transaction needed several fetches in sequence, and all of them had to finish after the surge. Requests that did wait for admission waited in arrival order, so each accepted one had waited for almost the whole timeout.

## Options

| Option | Result |
|---|---|
| A lower limit per database | [Tried before](bug-overload-copies-fetches.md): two slow fetches of a scan then refuse cached payments |
| A limit of the recent rate times a target delay | Not built. It shrinks without end if the latency has another cause than the queue |
| **A limit per node, raised by fast fetches and lowered by slow ones** | Chosen. A full window stops only the databases that have their equal share of it |
| A shorter timeout, or always the newest request first | Not built. Clients that wait 0.3 s in a closed loop would get errors where PostgreSQL has none |
| **The newest request first, once one was refused and while the queue is longer than 0.5 s of admissions** | Chosen. Without the second condition, one pause would starve some clients for ever |
| Hold a transaction at its first fetch, not at its start | Not built. It would let requests that need no disk pass, but needs state per transaction in the engine |

## Method

```sh
celldb demo --json --cold --reuse --data-dir DIR --databases 200 --history 1500 --compute-nodes 1 --gateways 1 \
    --threads 2 --fault none --rate RATE --surge-rate SURGE --pool-size 300 --request-timeout 2 --hot-spot-period 100
```

For the disk limit, a preloaded library lets each log node start one read per 3 ms; the rates are 300 and 2,100. For the CPU limit, all 15 nodes share two cores; the rates are 1,200 and 9,000. Offered a little more than their capacity, these cells completed 678/s and 1,792/s, in one run each. One build had a switch for each mechanism. Latencies are those of the successful attempts. Recovery is the end of the first second whose p99 is at most twice the normal one, and includes the 2 s for which clients retry.

## Each change

One run each with the disk limit, a test build on a busy machine, a target of 30 ms and a minimum of 16 fetches:

| | Goodput/s | Look-up p50, p99, ms | Payment p50, p99, ms | Recovery, s |
|---|---|---|---|---|
| Neither | 969 | 517, 3,883 | 3,178, 6,291 | 11 |
| The limit | 531 | 504, 920 | 754, 1,638 | 6 |
| The limit, and the newest first | 724 | 182, 670 | 456, 1,155 | 6 |

With the CPU limit, those constants refused 31 requests a second below capacity, so they became 50 ms and 32.

## Result

Three alternating runs of a release build without link-time optimization, on 32 AMD EPYC virtual cores. The host withheld about 200, 30 and 6 s of CPU in the three pairs. No database changed its owner, and no answer was wrong.

| Limit | | Goodput/s | Look-up p99, s | Payment p99, s | Recovery, s |
|---|---|---|---|---|---|
| Disk | Before | 1,737; 1,560; 1,636 | 3.4; 4.2; 4.1 | 5.7; 5.8; 5.9 | 10; 7; 7 |
| | After | 718; 759; 757 | 0.77; 0.77; 0.76 | 1.9; 1.9; 1.7 | 6; 6; 7 |
| CPU | Before | 1,432; 2,587; 1,722 | 4.7; 3.0; 3.4 | 6.6; 5.1; 5.7 | 13; 7; none in the run |
| | After | 1,727; 2,476; 1,793 | 3.3; 1.2; 2.2 | 4.3; 2.5; 3.3 | 6; none in the run; 10 |

**The guess that goodput would rise was wrong: with the disk limit it halved,** to 106-112% of the capacity. The disks read as many pages as before. Before, a request missed 1.2 pages, and now 3. The likely reason is that the small tenants' few connections used to be stuck for seconds, which left the disks to the large tenants, whose requests share pages. Equal shares end that. Holding a transaction at its first fetch should win part of it back.

With the CPU limit, accepted requests still take seconds, and in the noisiest run 275 requests a second were refused before the surge, against 78. These runs precede the controller for standing queues.

# The cost of refusals

## Problem

An independent tester (a model) found that a saturated tenant with 1,600 connections gets 85% of the goodput of one with 100. On a slower host it was 69%.

A refused client sends again. So a pool of N connections causes N refusals per timeout, however slow the node is: 2,300 a second, beside 1,100 requests that succeeded. A refusal with its retry cost 25-45 µs where a request cost 200. Its profile is flat, with sockets and with cache misses on a session that has not run for 0.5 s. A prepared statement was never parsed for it.

## Method

Owners run for 25-30% of every 5 ms, under the sale with cold data, and every answer is verified. Either two owners run side by side, one with a small pool and one with a large one, or one build changes its rule every 5 s. The host was short of CPU, and equal runs differ by 5-10 points.

## Options

Six phases of each rule in one run. The hot tenant has 1,600 connections, and the busiest of the 60 tenants 300.

| Rule | Hot tenant: µs per request; refusals/s | 60 tenants |
|---|---|---|
| A refusal after 0.5 s | 393; 2,063 | 344; 1,520 |
| After at most 2 s | 236; 611 | 310; 631 |
| That, without a coroutine | 243; 621 | 294; 691 |
| That, with 48 running requests in place of 100 | 270; 697 | |
| No refusals | 200; 0 | 283; 29 |

The first column overstates the differences, because clients that give up drop more look-ups than payments.

- **A refusal without a coroutine was the wrong guess.** Its gain is within the noise, and it is a second implementation of the protocol's states. It was not kept.
- **Refusing in the gateway** was not built. The gateway does not know which statements overload spares, and would have to keep a proxy's copy of the session right. It would still pay for the client's socket.
- **Fewer running requests** cut an accepted payment from 420 to 40 ms, since payments wait for time slices while look-ups pass them on the readers. But smaller batches cost a tenth of the goodput, and the node's limit then buried a small tenant's second connection. It was not kept.
- **Fewer refusals** were chosen. A first budget, of one per four admissions and at most 2 s, left 70-85%. It cannot tell a slow node from slow statements, beside which refusals are free. The budget is now a part of the thread's time: 1,000 a second, times the node's speed.
- **With the newest request first, each attempt is a lottery,** and a lost one can now take 5 s. So the retry after a delayed refusal goes first.
- **A `BEGIN`, its first statement and the `ROLLBACK` each queued,** although only the statement can be refused. The other two now go first, as do logins and cleanups.

## Work that has begun

With 60 tenants, accepted look-ups took 4.3-5.4 s at the 99th percentile, and 1 s with small pools and no refusal. A slice is measured on the wall clock, so on a node that loses its core many databases exceed theirs. One of them resumed per turn, while each turn began 48 new transactions. Those 48 are now divided by the number of waiting databases.

## Result

| Large pool against small pool | Before | After |
|---|---|---|
| One tenant, `goodput_falls_past_saturation.py` | 85%, 85% | 92%, 89%, 89% |
| One tenant at three times its capacity, one run | 69% | Not run again |
| 60 tenants at three times their capacity, one run each | 81% | 97% |
| Their accepted look-ups: p50, p99 | 98, 4,260 ms | 80, 532 ms |
| One cached tenant on a whole core, one run | Not run | The same CPU time per request, and no refusal |

The builds of the two columns also differ in other changes, so only the ratios compare. Two of the three later runs of the script gave its clients 16 s to connect in place of 8.

**The cost** is that 53000 can take up to 5 s, once a node has over 500 requests that it cannot serve.

**Not solved.** On a node at a quarter of its speed the script missed its 90% by one point in two runs of three. The 250 refusals a second that remain explain about half of the loss; the rest was not profiled. Latency was normal again 4-6 s after the load dropped, with small pools as with large ones; that includes the 1.5 s for which clients keep their own backlog. Saturated disks were not measured again.

## Whether 0.5 s and the goodput can both hold

A refusal after 0.5 s fixes their rate at twice the number of waiting connections. One build ran `goodput_falls_past_saturation.py` with and without the budget, in turn, on a busy machine. Four more runs gave no result, because their clients started late or their reference was not saturated.

| | Refusals/s | Goodput against the small pool |
|---|---|---|
| With the budget | 110-265 | 93%, 90%, 92% |
| Every refusal after 0.5 s | 1,900-2,140 | 85%, 75%, 67% |

So both cannot hold while the owner's thread answers each refusal, and the budget stays. Refusing in the gateway remains untried.

An independent tester (a model) found that the budget also delayed requests that are never refused: `BEGIN; SET LOCAL statement_timeout = 700`, a `SET`, a ping and an empty `COMMIT` waited 4-5 s. They now go first (`only_statements_that_need_no_database_have_priority`). A queued request that was cancelled [got 53000](bug-cancelled-request-gets-overload-error.md) instead of 57014.

## What 1,600 connections cost beyond 100

Both owners of `goodput_falls_past_saturation.py` were sampled with `perf record -e cpu-clock`, since the machine has no hardware counters. Its load average was over 100.

| | 100 connections | 1,600 connections |
|---|---|---|
| The event loop's CPU time per request in three surges, µs | 150, 160, 195 | 165, 152, 211 |
| Goodput against the small pool | | 94%, 109%, 96% |
| The same in 30 s at twice the capacity | | 105% |

The guess was a hidden scan of all sessions. The only one found is the tick's scan of the queue, with 0.4% of the samples. No other function of celldb or its allocator gains more than 0.5%, and many of those that gain are the first to touch a session, probably a cache miss. The 250 refusals a second are already near the least that a wait of at most 5 s allows. Nothing was changed: the runs differ by more than could be removed.
