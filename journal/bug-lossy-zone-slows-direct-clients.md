# Direct clients of a lossy zone stayed slow

**Found by** an independent tester (a model). With 12% loss between one zone and the others, the payments' p99 stayed at 0.5-0.7 s after [the groups had left](gray-zones.md).

**Cause.** A gateway has one connection to each owner. Loss shrinks its congestion window to a few packets, so it often waits for Linux's minimum retransmission timeout of 200 ms, which doubles.

`lossy_zone_keeps_groups.py`, one run each:

| Option | p99 from 30 s after the fault | Longest payment |
|---|---|---|
| None | 0.51 s | 1.7 s |
| A probe every 5 ms, to trigger fast retransmissions | 0.59 s | 2.1 s |
| A minimum timeout of 20 ms on all connections | 0.074 s | 0.17 s |
| **The same between gateways and owners only** | 0.075 s | 0.25 s |

The probes were the wrong guess. The log's connections keep their timeout, because late replies there are the signal for a lossy zone.

**Cost.** A peer whose kernel pauses for over 20 ms gets a spurious retransmission. That was not measured on separate machines.

**Open.** The socket option needs Linux 6.15. The simulator models an older kernel, so `known_issue_direct_clients_of_a_lossy_zone_stay_slow` remains.

**Test.** `lossy_zone_keeps_groups.py` in `tests/known_issues`.
