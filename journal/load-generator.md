# A load generator that verifies every answer

## Problem

The sale must run at 40,000 requests per second over 4,000 databases on a few cores, against celldb and PostgreSQL alike, and no timed run may go unverified. A fast wrong answer would otherwise look like a gain.

## The client

| Option | Why not, or why |
|---|---|
| `pgbench` | One database per process, no verification, no failover between hosts. |
| `tokio-postgres` | Sends a Sync after each statement, so a failed statement does not skip the rest of a pipeline. Two tasks per connection. |
| A small client on `postgres-protocol` | Chosen. One write and one read per round trip, one task per connection. |

Against PostgreSQL 18 on a shared 32-vCPU guest, the client took 63 µs of CPU per request at 30,000 requests per second and 90 µs at 10,000. `perf` put 78% of that in the kernel, and 41% in waking the server process. The generator's own code, verification included, is a fifth, so it was not tuned further.

Tokio's timer has a resolution of 1 ms. With it, every open-loop latency would include about 1 ms of the generator's own delay, and requests would leave in bursts that favour a batching server. The generator sleeps on a `timerfd` instead. The median look-up on PostgreSQL then measures 0.38 ms.

## Verification

- Recording the history and checking it afterwards needs memory for every answer, and a ledger page is 20 rows. Rejected for the sale; `celldb verify` does it at low rates.
- Checking only a final sum misses stale reads.
- Chosen: an online model. A payment is a pure function of its index, and the key encodes the index, so any returned row identifies itself and a preloaded history costs no memory per payment. Payers only pay and merchants only receive, so a balance is monotonic and must lie between the confirmed and the sent total. One thread owns each database, so a counter orders its events and there are no locks.

Counting only acknowledged payments as confirmed would accept a payment that one read shows and the next does not, which is exactly what a fenced owner produces. Any read therefore confirms what it returns.

Deleting one acknowledged payment from PostgreSQL during a run fails the audit: `confirmed payment dd13… has 2 of its 3 rows`.

## The moving hot spot

Rotating the whole ranking would resize about a thousand pools at once, and the run would measure PostgreSQL's `fork` and SCRAM. Only the top four ranks move, and their pools open one second ahead.

The first version shrank a pool as soon as its tenant cooled down. In an overloaded run, the former top tenant then drained its backlog through a pool sized for a cold tenant, and requests timed out in the client. A pool now shrinks only when its queue is empty. Pools of `sqrt(rate) / 2` were also too small: 34 connections carry 4,500 requests per second only below a mean latency of 7.5 ms. They now follow Little's law: `L + 2 sqrt(L)` connections, where `L` is the tenant's rate times 15 ms.

## A stall that was too good

The first demo reported a stall of 0.12 s, with a failure timeout of 0.6 s. Database `i` used gateway `i mod 3`, and the cell also assigned databases to owners in turn, so every orphaned database was behind the dark gateway and the measured clients saw no takeover. The gateway is now chosen by a hash.

## A delay between zones

The test kernel has no `netem`. A TCP proxy would need different addresses in each system's configuration. Instead, policy routing sends packets between zones to a TUN device in a private network namespace, and a relay writes them back 0.5 ms later. The measured round trip is 1.19 ms. PostgreSQL's hot account then does 349 pipelined and 260 interactive payments per second (single 2 s runs on a busy machine).
