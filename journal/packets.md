# Packets per request

## Problem

On separate machines the servers send 10.5 packets per request, and [spend more time on them](time-breakdown.md) outside celldb than celldb spends in all. The question was which of them can go without a longer wait.

## Method

A cell with three compute nodes, three gateways and nine log nodes served 5,500 requests/s of cached data with TLS, which gives each compute node the rate that it has in a full cell. A relay behind a TUN device delayed every packet by about 1 ms. The counts are the sockets' own, from `ss -ti`. Each run alternated the variants in random order, five or six times 2.5 s each, and every answer was verified. The 8 cores were shared with compilers, so CPU times are about twice the usual ones.

## Count

| Per request | With data | Bare acknowledgements |
|---|---|---|
| Rounds, to the log nodes | 1.30 | 0.27 |
| Their replies | 1.69 | 0.07 |
| Gateway to owner | 1.00 | 0.15 |
| Owner to gateway | 0.79 | 0.24 |
| Gateway to client | 1.56 | 0.01 |
| Heartbeats, probes and map polls | 0.68 | 0.56 |
| **Servers** | **7.02** | **1.30** |
| Client to gateway | 1.56 | 1.06 |

Cold data adds fetches and their replies. The heartbeats grow with the square of the number of nodes.

Rounds are 40% of the servers' packets. Replies outnumber requests because a log node confirms a barrier at once, and an append after its group commit. Linux then acknowledges the second small segment as soon as it has been read.

## Fewer rounds while they are slow

A round leaves every 2 ms. Between zones it takes 4 ms or more, so two or three are in flight, and the additional ones save little latency. A compute node now times one round at a time. While most take at least 4 ms, rounds leave every 4 ms. Each tick of 10 ms also permits one, so there are 300 per second instead of 500.

| Two runs with the delay | Every 2 ms | **Adaptive** |
|---|---|---|
| Packets of rounds and replies, per request | 3.33; 3.25 | 2.38; 2.52 |
| All packets of the servers | 8.32; 8.11 | 7.02; 7.41 |
| CPU of the log nodes' loops, µs per request | 227; 229 | 193; 205 |
| All CPU with the relay, µs per request | 771; 771 | 701; 739 |
| Look-up p50 of the phases, ms | 14.3-16.4; 15.3-15.9 | 15.2-16.0; 14.8-16.3 |
| Pipelined p99 of the phases, ms | 24-35; 29-35 | 26-41; 26-32 |

The first run's adaptive phases counted 4% more requests than the others, which flatters them.

The calculated cost is 0.8 ms of mean wait for each round. Without the delay, with six compute nodes:

| Rounds | At 10,000/s: packets, CPU µs | Look-up p50, ms | At 14,000/s, near saturation: packets, CPU µs |
|---|---|---|---|
| Every 2 ms | 7.93, 542 | 7.5-10.5 | 5.32, 430 |
| **Adaptive** | 7.45, 538 | 8.5-10.7 | 5.28, 388 |
| Always 4 ms | 6.76, 511 | 8.7-10.8 | 5.50, 429 |

The last column differs only by noise: long turns already space the rounds of a saturated node. A fixed 4 ms would cost the same 0.8 ms where a round takes 1 ms and the objective is 10 ms, so the period depends on the measurement. Pools with a think time under 10 ms keep their period of 1 ms, since they have no idle connections to absorb a wait.

## Not kept

These ran without the delay, at 5,000 requests/s, against 8.65 packets and 738 µs. Their latency was not measured.

| Option | Packets, CPU µs | Why not |
|---|---|---|
| Rounds always 5 ms apart | 7.26, 635 | It adds 1.5 ms, and leaves the log nodes' grid of 2 ms |
| Polls every 2 ms on all roles | 8.31, 702 | A cold look-up passes about eight polls, so 4% of the packets would cost up to 4 ms |
| Both | 6.68, 600 | |

These were not built.

- **Verifying and copying fetched pages on the [link thread](link-thread.md).** Checksums are 1.2% of a saturated owner's loop, and the loop must load the page into its CPU cache either way.
- **Fewer heartbeats.** They are the failure detector. Their acknowledgements cannot wait for the next heartbeat, because the kernel's delay is 40 ms and the interval 100 ms.
- **Sharing one connection among a proxy's sessions.** It is the only way to batch the 1.6 packets to the clients and their 2.6 to the gateways, and needs a new protocol with flow control per session.

## Open

Neither the link thread nor the longer period has been timed by itself on separate machines.
