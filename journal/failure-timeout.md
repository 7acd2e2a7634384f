# The failure timeout

Detection was most of a takeover: about 570 ms of 700 ([breakdown](takeover.md)). A shorter timeout shortens it, and risks takeovers from nodes that are only slow.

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

## One node

The default stays at 600 ms. It meets the target of 1.5 s, and a shorter timeout does not improve the worst payment until the second wave is gone. The evidence for a shorter one is also thin: 108 s of load at 300 ms and 54 s at 150 ms, on loopback. A real network loses packets, and Linux retransmits one after at least 200 ms, which a timeout of 150 ms cannot survive and one of 300 ms barely can.

## A whole zone

A zone's loss looks different from a late heartbeat: at least four connections fall silent together at each of six log nodes, while their other connections work.

| Rule | Verdict |
|---|---|
| A shorter timeout for every node | One lost packet or one descheduled process would cost a warm cache. |
| More frequent heartbeats | An idle cell's CPU time is mostly such wake-ups already. |
| A zone is silent for 150 ms by the observer's clock | A starved or isolated observer finds every zone silent. |
| The same, measured against the other zones' last messages | Needs no clock, but one observer's bad link would close the links of healthy gateways. |
| **The same, reported by two log nodes of each other zone** | Chosen. It adds one hop, and gives every part of a node the same verdict. |

Only the last was built. Two details came from counterexamples. A compute node whose zone has already lost its log nodes would be a whole zone by itself, so three nodes must fall silent together. And a dark replica does not count as impaired sooner, because that state lasts for a second and would delay a takeover after two brief pauses of different zones.

Gateways already follow a new owner's claim. But the row locks of a dark gateway's clients lasted for the whole failure timeout, so the session server uses the verdict too.

### Result

`celldb demo --databases 4000 --rate 40000 --history 30 --duration 6` on commit `eeae125`, with cached data on a reserved 32-core virtual machine: 16 zone faults, `freeze` and `partition` in turn, one of them in a run of 15 s. The earlier figures were not measured again beside them.

| Seconds after the fault | Before | Now |
|---|---|---|
| Detection | 0.53-0.59 | 0.11-0.20 |
| First takeover | | 0.13-0.21 |
| Longest payment | 0.63-0.93 | 0.24-0.37 in 14 runs; **0.55** and **1.01** |
| The same at the dark gateways, with [timeouts of 1 s](client-timeouts.md) | | 1.07-1.39 in 15 runs; **2.06** |
| With `--response-timeout 3` | 3.10-3.83 | 3.42, one run |

In both slow runs detection took 0.12 s, and p99 had reached 180-260 ms before the fault. It peaked 1 to 2.5 s after it, when the dark gateways' clients had arrived. What remains is therefore a lack of headroom, not detection. p99 was 17 ms or more before every fault, so no run could show a return to the objective of 10 ms.

No group was taken over without a fault: in two runs of 40 s at that load with `--packet-loss 1`, in ten simulated minutes of such loss, or in 60 s of threefold overload with all nodes on two cores.

## A zone and one more node

The 1.5 s before a repair let a group move to an owner with better links. That cannot help if no log node hears a quorum of its members, so the wait is then 0.5 s, in which a crashed process can restart. In three runs with `--fault zone-plus-one`, the repairs began after 1.07-1.14 s and ended by 1.18 s. The longest payments took 2.21, 2.33 and 2.51 s, against 3.75 s before. The second after the repair has not been broken down at that load.

One later run at 1,000 requests/s, with the node frozen, took 0.61 s to detect it, 0.51 s to wait, 0.06 s to repair 43 groups, 0.18 s until their owner had the new map, and 0.02 s to take over. The longest payment took 1.64 s. Without the wait, a pause of 0.7 s would start page copies in a cell that has lost a zone, and machines with steal time may pause for that long. So the wait stays. An owner that asked for the map as soon as a repair fences it would save up to 0.2 s; that is not built.

Two runs with 18 log nodes, 64 groups and 1,000 cached requests/s had longest payments of 1.29 and 1.35 s, and the usual latency in the next second, beside the page copies. Three runs on a busier machine, at twice the rate and with the default pools, resumed their writes after 1.2-1.6 s. They were 0.6-1.6 s behind before the fault, and 1.1-2.8 s behind three seconds after the repair. So what follows the repair is a backlog that a full pool drains slowly, and no further wait. The owners' wait for the map took 0.05-0.25 s there.
