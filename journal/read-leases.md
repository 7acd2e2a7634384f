# Read barrier or read leases

## Problem

A look-up runs in a few microseconds, and then waits for a quorum round that confirms the epoch. In a busy cell rounds are 2 ms apart, so the wait is most of its latency. With one client, the round was the suspected reason why pgbench's `select-only` takes five times as long as on PostgreSQL.

## Options

1. **Read barrier.** Every request waits for a round that was sent after its arrival. It needs no clock.
2. **Read lease.** Replicas withhold promises for 400 ms after a grant, and the owner answers without a round meanwhile. [The protocol](../docs/protocol.md#read-leases) has the rules.

Both are built. The runs alternate on a 32-core virtual machine, with seeds 1 to 3, and every answer of the sale was verified. They use "Try copy deltas, warm successors and a naive takeover" (`3413642`):

```sh
scripts/run_experiments.py full full+Leases short+fault=kill short+fault=kill+Leases pgbench pgbench+Leases
```

`full` and `short` are 4,000 databases at 40,000 requests/s. Latencies are the median of the half-second intervals before the fault.

| | Barrier | Lease |
|---|---|---|
| Look-up p50, six runs | 2.9-3.2 ms | 1.1 ms |
| Look-up p99, six runs | 5.8-6.0 ms in four; 33 and 164 ms | 5.2-5.8 ms |
| Pipelined payment p50 | 4.2-4.6 ms | 4.2-4.4 ms |
| CPU per request, all roles | 284-295 µs | 273-282 µs |
| `select-only`, 1 client | 1,873-2,011/s, 828-873 µs of CPU each | 3,266-3,376/s, 388-402 µs |
| `select-only`, 16 clients | 17,870-18,997/s, 109-117 µs | 32,805-35,490/s, 54-59 µs |
| Stall, zone frozen | 1.02, 0.91, 0.74 s | 0.73, 0.75, 0.66 s |
| Fencing, zone frozen | 3-5 ms | 4-5 ms |
| Stall, zone killed | 0.19, 0.32, 0.36 s | 0.49, 0.55, 0.68 s |
| Fencing, zone killed | 6-20 ms | 291-375 ms |

The two longer stalls with the barrier came from the [dark gateways' clients](takeover.md), not from the takeover.

## Wrong guesses

- **A lease would save much CPU in the sale.** It saves about 4%. A fifth of the requests are payments, which need a round every 2 ms anyway, and barriers ride along.
- **It would halve the look-ups' p99.** It does not move it much. The likely reason is that a look-up in a busy database sees commits that are not yet durable, and must wait for them with or without a lease.
- **It would bring `select-only` to PostgreSQL's speed.** It gains 1.8x. The hop through the gateway remains.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Who has the setting? | Only compute nodes. A replica grants a lease whenever it is asked. | A setting on log nodes: during a rollout, an owner could count on replicas that do not wait. |
| How long? | A protocol constant. | A duration in the request: a replica that restarts with an empty disk could not know it. |
| What does a replica do with a `Prepare` during a lease? | It stores the promise and delays only the reply. | Refusing it: an owner that reaches the replicas but no gateway would renew for ever. |
| What does a restarted replica know? | Nothing, so it assumes a lease for its first 420 ms. | Storing grants: an `fdatasync` per renewal, which a rolled-back disk forgets. |
| Which clock? | The owner reads `CLOCK_BOOTTIME`, which counts a suspend. Replicas count ticks, which do not. Both errors are on the safe side. | Ticks on the owner: they stand still during a pause, which is exactly when the lease must end. |
| Does a closed connection end a lease? | No. That is the cost in the last row above. | A firewall can reset the connection of an owner that keeps running. |

The rule for restarts is the only cost when the setting is off. At first it also delayed the first takeover of a new cell, which shifted a scenario test. A group whose recovery finds no record has never had an owner, so it is exempt.

## Tests

`simulate 3000000 10000 --read-leases` passes on `0a87844`, with 702,150 requests under a lease and 47,924 takeovers. `celldb verify --read-leases --seed 41 --fault-duration 1.5 --compute-nodes 1 --gateways 1` found no anomaly in 24,973 commits under all 19 kinds of fault.

The 100 fixed seeds notice none of the six lease rules when it is removed: a stale read needs an owner that is cut off and replaced within 320 ms. Each rule therefore has a scenario in `leases.rs`. The first one for the rule that a fenced epoch gets no grant passed without the rule, so it now asserts the replies themselves. One more scenario makes the replicas' clocks jump, and asserts that the stale read does happen.

## Choice

The barrier stays the default, because linearizability must not depend on clocks, and the sale gains little besides median latency. `read_leases` is there for read-heavy tenants with few connections. The gain should grow with the distance between zones, which was zero here.
