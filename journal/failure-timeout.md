# The failure timeout

Detection is most of a takeover: about 570 ms of 700 ([breakdown](takeover.md)). A shorter timeout shortens it, and risks takeovers from nodes that are only slow.

## First measurement

`celldb demo --databases 4000 --rate 40000 --history 30 --duration 15 --failure-timeout-ms MS`, alternately, on a 32-core virtual machine whose host was contended during the third pair:

| `failure_timeout_ms` | Stall, s | At the dark gateways, s | Spurious takeovers |
|---|---|---|---|
| 600 | 0.70, 0.68, 0.76 | 3.31, 3.24, 3.51 | 0 |
| 300 | 0.36, 0.36, 1.06 | 3.23, 3.21, 3.38 | 0 |

## With timestamps

The same load on "Try copy deltas, warm successors and a naive takeover" (`3413642`), alternately, with seeds 1 to 3: `scripts/run_experiments.py full+failure-timeout-ms=MS`. The frozen zone owns 22 groups.

| `failure_timeout_ms` | Detection, ms | Slowest orphan, s | Stall, s | Takeovers |
|---|---|---|---|---|
| 600 | 529, 552, 592 | 0.86, 0.69, 0.79 | 1.02, 0.91, 0.74 | 22, 22, 22 |
| 300 | 294, 229, 271 | 0.58, 0.38, 0.44 | 0.83, 1.00, 0.42 | 22, 22, 22 |
| 150 | 67, 139, 118 | 0.17, 0.33, 0.25 | 0.75, 1.38, 0.32 | 22, 22, 22 |

The slowest orphan is the time from the fault until the last of the payments that were scheduled within 100 ms of it, on a database that lost its owner, has completed. It follows the timeout. The stall, which is the longest payment of the whole run, does not: in five of these nine runs that payment was scheduled about 3.4 s after the fault, when the dark gateways' clients arrive, and in two before the fault.

The guess was that 150 ms, which tolerates a heartbeat that is only 50 ms late, would cause spurious takeovers at peak. It caused none, not even in a run whose p99 was 630 ms before the fault. Heartbeats have their own thread.

## Choice

The default stays at 600 ms. It meets the target of 1.5 s, and a shorter timeout does not improve the worst payment until the second wave is gone. The evidence for a shorter one is also thin: 108 s of load at 300 ms and 54 s at 150 ms, on loopback. A real network loses packets, and Linux retransmits one after at least 200 ms, which a timeout of 150 ms cannot survive and one of 300 ms barely can.
