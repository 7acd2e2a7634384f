# The baseline

The tag `baseline` (fbf7c6d) is the reference for later speed work. This command runs there and on later commits:

```sh
celldb demo --databases 4000 --rate 40000 --history 30 --duration 15 --json
```

Each commit ran with its default layout for 32 cores: 6 compute nodes and 3 gateways at `baseline`, 9 and 6 later. Part of the gain below is therefore the larger layout ([batching.md](batching.md) measures it by itself). The workload's options mean the same in both.

## Figures

Three runs of each commit, alternately, on a 32-core AMD EPYC virtual machine that also ran the clients. Zone a froze 5 s into the measured period and orphaned 1,375 databases. No request failed and every answer was right. The host was contended during the third pair, which is kept.

| | `baseline` | 2405ea3 | Ratio of medians |
|---|---|---|---|
| Stall, s | 3.49, 1.93, 6.55 | 0.70, 0.68, 0.76 | 0.20 |
| Stall at the dark zone's gateways, s | 5.57, 4.65, 8.98 | 3.31, 3.24, 3.51 | 0.59 |
| CPU per request, µs | 271, 262, 297 | 231, 232, 269 | 0.86 |
| of which on log nodes | 107, 105, 111 | 63, 63, 74 | 0.59 |
| p99 in the tenth second after the fault, ms | 3,342, 1,556, 5,538 | 10, 12, 36 | |
| p99 within 10 ms for 4 s | in no run | in no run | |

## What the stall was made of

The baseline's takeover is as fast as the later one: the p99 of the second of the fault is 0.6-0.8 s in both. Its stall arises 3 s later, when the dark gateways' clients time out and bring their backlog. From then on its latency stays above a second, and in two runs it grows until the load ends. Its figure therefore depends on `--duration`, and measures a lack of headroom rather than a takeover. The commits between the two were not measured one by one.
