# Does one cell's fault raise another cell's p99?

## Problem

The promise is a rise of at most 10%. On one machine, five pairs of 3 s runs gave ratios from 0.80 to 1.21 without any fault, and 1.33 in a reconnect storm. That neither establishes the promise nor finds a cause.

## The method, fixed before the first full run

- Each cell has its own machines and its own load generator's machine. Three routers serve both cells. All of cell A's abuse enters through the routers' shared ports.
- Cell B runs one continuous sale directly and another through the routers.
- A run has 20 rounds. A round has each of the five faults and a control without a fault, in random order. Each is 5 s of baseline, 5 s of fault and 5 s of recovery. The recovery is not measured, so that it does not raise the next baseline.
- A phase's p99 is the higher of pipelined payments and look-ups. **The statistic is the median p99 of a fault's 20 phases, divided by that of the run's 120 baselines.** Its 95% confidence interval is a percentile bootstrap over whole rounds.
- **The promise is established for a fault and a path if the interval's upper bound is at most 1.10.**
- The ratio of the pooled p99s is reported beside it, because a median would hide a rise in a minority of the phases.
- There are two runs, and both are reported. A pilot of one round came first. It changed the machines and the rate, and the divisor, which had been a fault's own 20 baselines.

## The pilot

At 3,000 requests/s on 2-core machines, single ratios were 0.78-1.50, with one exception: the bad configuration gave 2.56 directly and 2.15 through the router. Cell A's nodes opened 2,246 connections a second to cell B's, because each link redialed every 100 ms. All were refused, but refusing is not free. A link now waits 5 s after a handshake that shows a misconfiguration. That leaves about 56 connections a second, and a ratio of 1.00.

Halving the rate and doubling cell B's cores lowered the noise. Idle-priority spinning threads, meant to spare the hypervisor's wake-ups, raised p99 from about 25 to 100 ms.

## The first run

| Path | Fault | Median p99, ms | Paired ratio | Ratio of medians | Ratio of pooled p99s |
|---|---|---|---|---|---|
| direct | no fault | 15.8 | 0.994 (0.946-1.058) | 0.980 (0.900-1.096) | 0.944 (0.893-1.008) |
| direct | overload | 15.9 | 1.018 (0.958-1.082) | 0.984 (0.871-1.083) | 0.993 (0.897-1.119) |
| direct | reconnect storm | 16.5 | 1.012 (0.956-1.070) | 1.020 (0.884-1.132) | 1.000 (0.917-1.075) |
| direct | black hole | 15.3 | 0.961 (0.906-1.013) | 0.949 (0.863-1.085) | 1.021 (0.887-1.221) |
| direct | zone dark | 16.7 | 1.025 (0.967-1.101) | 1.032 (0.886-1.156) | 1.028 (0.925-1.126) |
| direct | bad configuration | 15.1 | 0.996 (0.949-1.044) | 0.935 (0.855-1.064) | 0.993 (0.846-1.133) |
| router | no fault | 17.8 | 0.998 (0.948-1.052) | 0.962 (0.897-1.068) | 0.937 (0.882-1.000) |
| router | overload | 19.0 | 1.063 (1.010-1.118) | 1.028 (0.955-1.127) | 1.013 (0.931-1.124) |
| router | reconnect storm | 20.0 | 1.129 (1.056-1.204) | 1.080 (0.990-1.248) | 1.100 (0.989-1.223) |
| router | black hole | 18.4 | 0.973 (0.917-1.037) | 0.997 (0.921-1.074) | 1.025 (0.895-1.195) |
| router | zone dark | 21.1 | 1.033 (0.963-1.129) | 1.142 (0.954-1.237) | 1.044 (0.988-1.129) |
| router | bad configuration | 17.4 | 1.008 (0.966-1.050) | 0.941 (0.883-1.070) | 0.969 (0.869-1.092) |

By the statistic fixed beforehand, the ratio of medians, five of the ten cases are established and five are not. The baselines drifted between 10 and 37 ms within tens of seconds, as the hypervisor withheld up to a third of a core per machine, and a median over the whole run does not cancel that. The paired ratio, added afterwards, halves the intervals. It shows what the medians hid: through the router, the storm and the overload do raise p99.

The direct path has no such rise, and the cells' relay threads have separate cores. What remains shared is the router's machine, whose busy cores went from 0.55 to 1.25 and 1.91, with all packets in one tunnel. That is an inference; the machine was not profiled.

Two of cell A's machines lost their usage samples to a race in the script. No figure here uses them.

## The method of the second run, fixed before it

It has 25 rounds, and the routers limit each cell's traffic. **The statistic is the geometric mean, over the rounds, of a fault phase's p99 divided by the geometric mean of the baselines before and after it,** with the same bootstrap and the same bound of 1.10. The first run's statistics are reported beside it.

## The second run: a rate limit that failed

Commit a41be39 gave each cell a token bucket on each router. A read cost one token and a new connection twelve, and the rate of 2,400 a second was the cell's whole load with one router lost.

| Path | Fault | Median p99, ms | Paired ratio | Ratio of medians | Ratio of pooled p99s |
|---|---|---|---|---|---|
| direct | no fault | 12.9 | 0.971 (0.934-1.010) | 0.962 (0.911-1.097) | 0.971 (0.856-1.057) |
| direct | overload | 13.5 | 1.005 (0.958-1.061) | 1.010 (0.937-1.180) | 1.029 (0.937-1.130) |
| direct | reconnect storm | 13.2 | 0.988 (0.943-1.036) | 0.990 (0.931-1.049) | 0.951 (0.837-1.076) |
| direct | black hole | 13.4 | 1.020 (0.957-1.097) | 1.000 (0.923-1.113) | 0.951 (0.862-1.050) |
| direct | zone dark | 13.4 | 1.034 (0.980-1.099) | 1.005 (0.933-1.070) | 0.963 (0.873-1.047) |
| direct | bad configuration | 12.6 | 0.978 (0.938-1.018) | 0.943 (0.885-1.088) | 0.963 (0.869-1.030) |
| router | no fault | 15.7 | 0.949 (0.902-0.995) | 0.992 (0.911-1.078) | 0.931 (0.848-1.020) |
| router | overload | 17.0 | 1.032 (0.978-1.097) | 1.077 (1.002-1.184) | 1.160 (0.938-1.525) |
| router | reconnect storm | 16.0 | 1.025 (0.966-1.086) | 1.012 (0.954-1.085) | 1.028 (0.878-1.194) |
| router | black hole | 16.6 | 1.041 (0.968-1.135) | 1.053 (0.913-1.129) | 0.972 (0.885-1.042) |
| router | zone dark | 15.7 | 1.045 (0.995-1.100) | 0.992 (0.923-1.077) | 1.007 (0.895-1.110) |
| router | bad configuration | 15.7 | 0.971 (0.932-1.008) | 0.996 (0.923-1.055) | 0.937 (0.898-0.985) |

Nine of the ten bounds are at most 1.10, but **the routed rows prove nothing.** Cell A completed 902 of its 1,500 requests a second in the baselines, and opened 491 connections a second instead of 19. After a fault its clients' connections waited longer than their 1 s timeout, the abandoned ones had already spent their tokens, and the retries kept the queue full. The cell was at its limit in the baselines too, so a fault added little. The limit turned a short fault into a lasting outage, and commit 3362900 removes it.

A second attempt should serve established connections first, charge a new one only if its client is still there, and refuse instead of queueing beyond a timeout. The existing limit of 2,000 connections a second queues in the same way; it has not been tested with more waiting clients than that.

## The 1.33 on one machine

One continuous sale in cell B, directly, on 32 virtual cores with separate cores for everything. Six rounds of 3 s per condition; medians of each second:

| On the other cores | Their busy cores | B's p99, ms | p50, ms | B's servers, µs per request | B's client, µs |
|---|---|---|---|---|---|
| Nothing | 0.2 | 3.52 | 1.92 | 562 | 86 |
| The reconnect storm | 7.2 | 4.50 | 2.02 | 601 | 92 |
| TCP connections between threads, without celldb | 8.3 | 4.67 | 1.98 | 606 | 94 |
| Empty loops, without system calls | 14.0 | 4.75 | 2.04 | 599 | 89 |

Loops that touch neither celldb nor the kernel have the same effect as the storm, and B's own code takes 3-9% more CPU time beside each of them. I had suspected the kernel's socket locks. The cause is below the guest: busy virtual cores slow the others down. Whether through SMT siblings or the host's scheduler cannot be seen from inside.

## Routers per cell

Neither separate cores nor a rate limit showed that a shared router keeps the bound, because the machine's network stays shared. So a router now belongs to one cell, and `config check` refuses sharing that the file does not accept by name. It costs three more processes per cell, and clients lose the one address for all cells. In return such a router needs no routing table, and so no control.

Nodes still start with a shared layout, because refusing would turn an upgrade into an outage. `celldb dev` keeps shared routers: one machine isolates nothing either way, and scripts rely on their names. The p99 ratio through per-cell routers has not been measured.

## Routers per cell, on one machine

The template gives each cell its own routers, and that layout had never been measured. This method was fixed before the run.

- `scripts/measure_isolation.py --scenarios cell` on 32 cores. Cell A has 4 cores, cell B 12, each cell's three routers 2, B's clients 4 and A's clients 8. The machine has one disk, so B has it, and A's data is in memory.
- There are three runs of seven rounds. A round has a pair for each fault and one without: 3 s of baseline, then 3 s of the fault.
- **The statistic is the geometric mean of the 21 ratios of a fault and a path,** with a 95% percentile bootstrap. The promise is established where the upper bound is at most 1.10.

| Cell A | Direct | Through B's routers | Medians of the ratios, added afterwards |
|---|---|---|---|
| No fault | 0.85 (0.59-1.03) | 0.90 (0.67-1.04) | 1.00, 0.99 |
| Ten times its load | 1.28 (1.08-1.65) | 1.34 (1.10-1.74) | 1.05, 1.09 |
| Reconnect storm | 1.19 (1.00-1.44) | 1.24 (1.02-1.62) | 1.09, 1.08 |
| Zone frozen | 0.91 (0.85-0.97) | 0.91 (0.86-0.96) | 0.96, 0.95 |
| Cell frozen | 0.97 (0.94-1.01) | 0.96 (0.93-0.99) | 0.96, 0.97 |
| Bad configuration | 1.00 (0.96-1.04) | 0.98 (0.95-1.01) | 0.99, 0.98 |

**The overload and the storm miss the limit.** The first run was disturbed: its virtual cores waited 345 s for the host's, against 6 s and 3 s in the others, and one pair without a fault gave 0.05. But the two quiet runs also gave 1.10-1.14 on the direct path for both.

No process, connection, disk or virtual core of A's is B's, and the direct path rises as much as the routed one. B's p99 also falls when A stops. That points to what the cells still share: the kernel's network stack, the memory, and the host's caches and hardware threads. It was not confirmed by a profile. On separate machines the direct path had no such rise, and routers per cell remain unmeasured there.

## A control without celldb

The table above cannot tell a spill-over of the product from one of the machine. So the scenario got a condition in which the eight cores of A's clients run empty loops, while A has only its normal load. This method was fixed before the run: six runs of four rounds, and the same statistic over the 24 pairs, with the median of the ratios beside it. If the loops' interval includes the ratios of the overload and the storm, the measurement shows no spill-over by the product.

| Cell A | Direct | Through B's routers | Medians of the ratios |
|---|---|---|---|
| No fault | 1.02 (0.93-1.17) | 1.02 (0.94-1.15) | 0.99, 0.98 |
| Empty loops | 1.36 (1.06-1.84) | 1.40 (1.08-2.00) | 1.10, 1.07 |
| Ten times its load | 1.18 (1.01-1.45) | 1.18 (1.00-1.47) | 1.02, 1.05 |
| Reconnect storm | 1.17 (1.04-1.35) | 1.29 (1.11-1.55) | 1.08, 1.11 |
| Zone frozen | 1.17 (1.00-1.41) | 1.14 (0.98-1.38) | 1.03, 1.00 |
| Cell frozen | 0.90 (0.80-0.98) | 0.91 (0.82-0.99) | 0.96, 0.94 |
| Bad configuration | 1.07 (0.94-1.35) | 1.07 (0.93-1.35) | 0.96, 0.97 |

The loops' intervals include the overload's and the storm's ratios, so no spill-over by the product is shown. Neither is the promise: the interval without any fault already exceeds 1.10. In two runs the virtual cores waited 389 s and 144 s for the host's, against 4-7 s in the others. One pair of the bad configuration gave 14 in a quiet run, which is unexplained; the other 23 were at most 1.32.

## Routers per cell, on separate machines

The method was fixed before the run. Two cells have nine servers, three routers and one client machine each. Each serves 1,500 requests/s with cached data, half of them through its routers. The run has 15 rounds with phases of 4 s. The statistic and its bound are those of the second run.

| Path | Fault | Median p99, ms | Paired ratio | Ratio of medians | Ratio of pooled p99s |
|---|---|---|---|---|---|
| direct | no fault | 32.0 | 1.013 (0.814-1.283) | 1.010 (0.602-1.466) | 1.217 (0.853-1.602) |
| direct | overload | 35.6 | 1.067 (0.895-1.252) | 1.123 (0.707-1.694) | 1.277 (0.749-1.771) |
| direct | reconnect storm | 35.6 | 1.053 (0.943-1.171) | 1.123 (0.810-1.450) | 0.843 (0.717-1.075) |
| direct | black hole | 26.5 | 1.009 (0.826-1.266) | 0.836 (0.617-1.323) | 0.894 (0.446-1.692) |
| direct | zone dark | 38.1 | 1.186 (0.991-1.432) | 1.204 (0.925-1.807) | 1.106 (0.880-1.276) |
| direct | bad configuration | 33.5 | 0.889 (0.741-1.042) | 1.059 (0.689-1.537) | 0.809 (0.600-1.155) |
| router | no fault | 61.7 | 1.076 (0.938-1.236) | 1.095 (0.719-1.339) | 1.088 (0.771-1.766) |
| router | overload | 58.6 | 0.994 (0.872-1.143) | 1.041 (0.885-1.327) | 1.123 (0.814-1.355) |
| router | reconnect storm | 51.5 | 1.026 (0.905-1.148) | 0.914 (0.759-1.280) | 1.029 (0.821-1.207) |
| router | black hole | 50.2 | 0.871 (0.689-1.086) | 0.891 (0.622-1.292) | 0.819 (0.533-1.161) |
| router | zone dark | 68.1 | 1.084 (0.931-1.244) | 1.209 (0.975-1.415) | 0.860 (0.602-1.073) |
| router | bad configuration | 64.3 | 0.984 (0.865-1.118) | 1.141 (0.882-1.415) | 0.836 (0.715-1.000) |

Only two of the ten cases are established, and the control without a fault is not. No interval lies above 1. The hypervisor withheld about one core from cell B's machines throughout, and its p99 was twice that of the earlier runs. The overload had the script's default of ten times 1,500 requests/s, half of the earlier runs'. A quieter host or about 60 rounds would be needed.
