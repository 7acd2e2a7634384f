# Where the time of the main job goes

## Questions for separate machines

One 32-core machine does not hold a full cold cell at its peak, and its nodes share a disk, a kernel and a clock. So it cannot answer these.

1. Does one cold cell, with TLS and the archive on, meet the [targets](../docs/region.md) for the loss of a zone, and of one more log node, with 2 ms between zones and with lost unsynced writes? What limits it at the peak, and above it? The smallest pool is that of `celldb plan`, with one node per machine so that a machine's time belongs to one role.
2. Do ten such cells hold 400,000 requests/s through a zone loss, at 90% of one cell's throughput per core?
3. Does P5 hold with routers per cell? Two cells answer that.
4. Where does a saturated owner's time go when its packets cross a real network, and do the changes to its thread, to admission and to placement keep the busiest tenant's payments under 30 s? Loopback charges receiving to the sender, and its nodes all have one speed. One cell answers that, with `84ff84c6` in turn on the same machines.
5. Does the promise then hold in all of ten cells, where some machine is always slow, also with the loss of one more log node?
6. Does a proxy that knows all gateways remove the backlog behind one slow gateway, and which changes since `84ff84c6` raised the median latency, which decides the busiest tenant's margin? Both showed only on separate machines. One cell answers that, with the builds in turn.
7. With that proxy, fewer handoffs near capacity and an archiver that backs off, does the promise of 30 s hold in every cell of the region, also with one more log node lost? It broke in one cell of nine, so one cell cannot answer that.

## Nine cells, at `a8f88691`

Again no more than 500 machines could be had. The pool and the method are those of the [earlier nine cells](#nine-cells-at-2774d768), on other machines. This build has the discovery of gateways, the choice of page replicas, [throttled shedding](bug-survivors-pass-groups-in-circles.md) and the archiver's probe. The table is from the load and the second of three runs, the only one in which all client machines took part. **The promise of 30 s held in all three.** No request failed, and every audit passed.

| | Load of 162 million payments | Steady sale, 15 s | Failover, and 30 s without the zone | Return, 15 s |
|---|---|---|---|---|
| **Time** | 234 s | p50 of a look-up 20 ms, for 688 µs of CPU per request | Takeovers 0.33 s; longest payment 6.8 s | Five cells healthy at 13 s, four not |
| **Limit**, counted as [below](#one-cell-at-2969102d) | 4 s | 6.5 ms, and 85 µs | 0.16 s | 0.3 s |
| What finishes | A client machine's databases | | A compute node's takeovers | A returned node gets a group |
| Half, 90%, last | 58, 153, 234 s, of 52 machines | | 0.23, 0.26, 0.33 s | 5.7, 6.6, 12 s |
| Longest payment of a client machine: half, 90%, last | | 0.45, 0.78, 4.1 s | 1.4, 4.3, 6.8 s | 0.72, 1.9, 6.1 s |
| Requests/s | | 359,899 | 360,970 | 362,115 |
| Pipelined p50, p99 | | 27 ms, 1.9 s | 39 ms, 2.9 s | 33 ms, 2.1 s |
| Look-up p50, p99 | | 20 ms, 2.0 s | 27 ms, 3.0 s | 24 ms, 2.2 s |
| Computing | 7% | 13% | 17% | 14% |
| Sending, in the nodes and outside them | 2% and 13% | 5% and 28% | 5% and 29% | 4% and 27% |
| Other threads' kernel time, and I/O wait | 2% and 0% | 2% and 1% | 4% and 1% | 3% and 1% |
| Withheld by the hypervisor | 7% | 8% | 7% | 7% |
| Idle | 68% | 45% | 38% | 44% |
| Event loops busy, median: log, compute, gateway | 25, 24, 6% | 37, 65, 52% | 45, 81, 64% | 45, 67, 56% |
| Waiting for | One connection per database | Packets: an owner holds a round trip for 7 of the 20 ms | The owners, which hold a round trip for 11 ms | Page threads that catch up: 23 ms per fetch at the 90th percentile of the nodes |
| Why the last were last | More work: the largest databases | More work: the busiest owners' loops are 89% busy, at up to 8,000 round trips/s | The same | Those backlogs |

| Run | Before, s | Zone dark, s | Plus a log node, s | Afterwards, s | Groups acquired per cell with the zone dark; 22 are takeovers |
|---|---|---|---|---|---|
| `zone-outage --proxy`, seven cells | 0.4-1.9 | 1.0-12 | | 0.7-8.5 | 32-110 |
| The same again, nine cells | 0.4-4.1 | 1.2-6.8 | | 0.8-6.1 | 32-102 |
| `zone-loss --proxy`, without a power loss, eight cells | 0.5-5.2 | 1.4-6.2 | 2.3-13 | 2.2-16 | 29-54 in 15 s |

- Three client machines gave no result, two in the first run and one in the third. Their load generators logged in while the gateways were being restarted for the run, and exited. The rest of those cells ran at five sixths of the rate, with a longest payment of 7.0 s.
- `84ff84c6` was not run on these machines, and the changes were not timed one by one. The share of withheld CPU was about that of the earlier nine cells, which took 25-42 s, but no machine lost over 1.9 cores, against 2.7.
- The worst cell of the first run also had the most handoffs, 110 acquisitions. The throttle has not ended them.
- The tail is still the busiest tenant's one event loop, and p99 is seconds without a fault. That, and the 10 packets per request, stand in the way of 1.5 s.

## One cell, with a proxy that knows all gateways

Eleven runs with `--proxy` on one set of 54 machines of the kind [below](#one-cell-at-2969102d), in this order. All are `zone-outage` but the last. `3c2a4991` has the safety fixes, `2774d768` also placement by demand, `900b0bb6` also the discovery of gateways, and `7716bd36` also the [choice of page replicas](slow-page-replicas.md). The hypervisor withheld 15-38 of the 168 cores, more as time went on. **The S3 server's disk filled during the sixth run,** so later runs are not comparable with earlier ones. No answer was wrong.

| Build | Longest payment: before, zone dark, afterwards, s | Pipelined p50: before, zone dark, ms | Groups acquired with the zone dark; 22 are takeovers | Fetches per request then | CPU withheld per request then, µs | Failed |
|---|---|---|---|---|---|---|
| `900b0bb6` | 3.0, 4.5, 3.0 | 35, 60 | 74 | 1.33 | 373 | 0 |
| `84ff84c6` | 8.5, 7.6, 18 | 38, 52 | 29 | 1.18 | 384 | 0 |
| `3c2a4991` | 12, 24, **42** | 43, 90 | 53 | 1.29 | 497 | 2,688 |
| `2774d768` | 4.9, 8.0, 17 | 45, 81 | 114 | 1.49 | 548 | 0 |
| `84ff84c6` | 13, 14, 16 | 52, 80 | 28 | 1.23 | 537 | 0 |
| `3c2a4991` | 8.6, 23, **41** | 42, 67 | 24 | 1.27 | 582 | 6,953 |
| `2774d768` | 13, 20, 28 | 72, 117 | 122 | 1.46 | 665 | 0 |
| `900b0bb6` | 6.1, 14, 17 | 64, 166 | 154 | 1.54 | 717 | 0 |
| `7716bd36` | 3.8, 7.3, 8.8 | 54, 100 | 77 | 1.41 | 634 | 0 |
| `7716bd36` | 2.5, 11, 12 | 51, 109 | 115 | 1.49 | 644 | 0 |
| `7716bd36`, `zone-loss` | 18, 28, **43**; 39 without the log node | 94, 180 | 40 | 1.55 | 824 | 18,916 |

- With discovery, the longest payment of an outage took 4.5-17 s. Without it, that took 16-42 s. That is no alternating comparison of three runs each.
- The median without a fault follows the withheld CPU, not the build. The higher median that was seen [before](#one-cell-in-turn-with-84ff84c6) did not repeat.
- **The promise was broken in the last run.** With 38 cores withheld, the cell was 18 s behind before any fault, and it never caught up.
- Light groups still move too often with a zone dark: one moved seven times in 23 s. Most nodes are then near the busy threshold, and a shed group may fill its target to that threshold. Fetches rise with the handoffs. A lower limit for targets was not tried, because these machines vary more between runs than it could gain.
- While the store refused writes, log nodes used 321-349 instead of 262-274 µs of CPU and 2.0-2.4 instead of 1.4-1.6 device reads per request without a fault. The archivers probably read their uploads again for each attempt; that was not profiled.

## Nine cells, at `2774d768`

No more than 500 machines could be had, so this is nine tenths of the region: 36,000 databases with cold data, 360,000 requests/s, TLS, 432 servers and 54 client machines of the kind [below](#one-cell-at-2969102d). Each cell's S3 server had a further machine. The table is from the load and the first of three runs, a `zone-outage --proxy`. No answer was wrong, and every audit passed. **The promise of 30 s was broken in two of the three runs.**

| | Load of 162 million payments | Steady sale, 15 s | Failover, and 30 s without the zone | Return, 15 s |
|---|---|---|---|---|
| **Time** | 196 s; no database had to be repeated | p50 of a look-up 26 ms, for 704 µs of CPU per request | Takeovers 0.34 s; longest payment 36 s | Seven cells healthy at 13 s, two not |
| **Limit**, counted as below | 4 s | 6.5 ms, and 85 µs | 0.16 s | 0.3 s |
| What finishes | A client machine's databases | | A compute node's takeovers | A returned node gets a group |
| Half, 90%, last | 63, 151, 196 s; of databases 22, 33, 196 s | | 0.21, 0.29, 0.34 s | 5.8, 6.5, 7.2 s |
| Longest payment of a client machine: half, 90%, last | | 0.6, 1.6, 12 s | 2.0, 11, 36 s | 1.3, 16, 42 s |
| Requests/s | | 357,886 | 352,453 | 359,760 |
| Pipelined p50, p99 | | 36 ms, 1.9 s | 54 ms, 7.6 s | 51 ms, 32 s |
| Look-up p50, p99 | | 26 ms, 1.9 s | 38 ms, 7.6 s | 36 ms, 32 s |
| Computing | 8% | 13% | 17% | 14% |
| Sending, in the nodes and outside them | 2% and 14% | 5% and 31% | 5% and 32% | 4% and 31% |
| Other threads' kernel time, and I/O wait | 2% and 1% | 2% and 2% | 3% and 2% | 3% and 2% |
| Withheld by the hypervisor | 5% | 7% | 5% | 6% |
| Idle | 69% | 40% | 35% | 40% |
| Event loops busy, median: log, compute, gateway | 27, 25, 6% | 44, 71, 53% | 58, 83, 68% | 57, 74, 54% |
| Waiting for | One connection per database | Packets: an owner holds a round trip for 9 of the 26 ms | A free connection of the client's pool; an owner holds a round trip for 13 ms | The same, and page threads that catch up: 15 ms per fetch at the 90th percentile of the nodes |
| Why the last were last | More work: the largest databases | A slower machine: a client's, with 2.7 of its 4 cores withheld | That machine. Next, a cell with one saturated gateway | Those backlogs |

The load's shares are those until 90% of the client machines had finished.

| Run | Before, s | Zone dark, s | Plus a log node, s | Afterwards, s | Cells over 30 s | Failed |
|---|---|---|---|---|---|---|
| `zone-outage --proxy` | 0.7-12 | 1.5-36 | | 1.1-42 | 1 | 10,693, all of one client machine |
| The same again | 0.4-10 | 1.9-19 | | 1.1-25 | 0 | 0 |
| `zone-loss --proxy`, without a power loss | 0.5-17 | 2.6-22 | 9.2-22 | 14-30.4 | 1 | 0 |

### What stands in the way

The wrong guess was that owners lack CPU time. With a zone dark, the busiest ran for 0.6-0.8 of the time. The busiest tenant has 300 connections for 4,500 requests/s, so it falls behind whenever its mean latency exceeds 66 ms, and the medians alone give 54 ms. Any slow machine on its path uses up the rest.

| Obstacle | Measurement | What would remove it |
|---|---|---|
| A URL lists one gateway per zone, so the proxy has two left in an outage | In both outages, cell 9 had a gateway with 1.6-1.8 cores withheld. The proxies left it, and its partner saturated at 20,000-21,000 round trips/s beside two at 7,000. Five of six client machines fell 14-26 s behind. Without a slow one, the surviving gateways still serve 7,000 to 16,000 | A proxy that learns all gateways of its cell |
| A starved client machine | It had 2.0-2.7 cores withheld, and stalled for 18-42 s. In the two outages, the cell's five others stalled for at most 5 s | Nothing in the servers. Fewer packets per request on the client's host |
| A lost log node after a lost zone | The cells served 87% of the rate in those 15 s, and the backlog peaked after the zone's return | Not profiled. Writes pause for about 1.4 s on one machine, and the repair then copies pages beside the fetches |
| Slow page replicas and slow quorum members | Fetches took 10-22 ms on log nodes with 0.7-1.5 cores withheld, against a median of 1.7 ms. With a zone dark, a commit needs all four remaining replicas | A [choice of replica](disk-time.md) that suits one disk and many |
| Handoffs in a cell near its capacity | 17-112 per cell in the 30 s without the zone, besides the 22 takeovers. Pages fetched per request rose from 1.08 to 1.30-1.37; with `84ff84c6` they rose to 1.19 | Shedding only to a node with much more room. Not tried |

### One cell, in turn with `84ff84c6`

`zone-outage --proxy` on the same 54 machines, in this order. The new build is `8acc951e`.

| Build | Longest payment: before, zone dark, afterwards, s | Look-up p50: before, zone dark, ms | CPU withheld per request with the zone dark, µs |
|---|---|---|---|
| New | 4.2, 12, 14 | 34, 47 | 476 |
| `84ff84c6` | 3.0, 12, 14 | 22, 33 | 317 |
| `84ff84c6` | 22, 23, 33 | 20, 37 | 336 |
| New | 4.1, 7.1, 6.0 | 29, 45 | 383 |

One more run of each gave no result, because client machines were not ready in time, and the audit of the second row was cut short by the next run. Two runs each do not show a shorter stall. **The new build's median is higher,** in runs that also had more CPU withheld; the cause was not found. On two earlier sets of machines, `84ff84c6` stalled for 7 s and `e57a98b9` for 18 s. There the S3 server shared a client's machine and starved it, so it got its own.

Two steady runs switched settings every 4 s, with five or six periods for each:

| Switch | Result | Decision |
|---|---|---|
| [Fewer slow rounds](packets.md) | 9.7 instead of 10.2 packets per request. Look-up p50 24 against 25 ms | Kept |
| [The link thread](link-thread.md), from a busy share of 80% | The busiest loop took 94 instead of 104 µs per round trip, but served 6,900 instead of 7,500 of them a second. Look-up p50 25 against 24 ms. These differences are within the noise between periods | It now starts at 90%, and stops at 70%. That setting was not timed by itself |
| `SCHED_IDLE` for merges and the archiver | A fetch took 1.4 instead of 1.8 ms, and the median of look-ups did not change | Not built |
| That, and time slices of 0.3 ms for the other threads | No further gain | Not built |

## Ten cells, at `e758810d`

This is the full size: 40,000 databases with cold data, 400,000 requests/s, TLS and an S3 archive, on 480 servers and 60 client machines of the kind [below](#one-cell-at-2969102d). The compute nodes of this commit had a sender thread, which was removed afterwards. The figures are from one load and one run of `zone-outage --proxy`, whose rate rose over the first 10 s of the warm-up. No answer was wrong. 322 requests of one tenant failed, and payments took over 30 s in three cells.

| | Load of 180 million payments | Steady sale, 15 s | Failover, and 30 s without the zone | Return, 15 s |
|---|---|---|---|---|
| **Time** | 220 s, and 151 s more to repeat three failed databases | p50 of a look-up 23 ms, for 749 µs of CPU per request | Takeovers 0.47 s; longest payment 34 s | Eight cells healthy at 13 s, two not |
| **Limit**, counted as below | 4 s | 6.5 ms, and 85 µs | 0.16 s | 0.3 s |
| What finishes | A client machine's databases | | A compute node's takeovers | A returned node gets a group |
| Half, 90%, last | 65, 160, 220 s; of databases 24, 30, 220 s | | 0.24, 0.33, 0.47 s | 6.3, 9.4, 14.8 s |
| Longest payment of a client machine: half, 90%, last | | 1.0, 3.5, 15 s | 4.9, 17, 34 s | 6.2, 25, 41 s |
| Requests/s | | 398,620 | 385,653 | 391,607 |
| Pipelined p50, p99 | | 32 ms, 3.9 s | 55 ms, 12 s | 60 ms, 35 s |
| Look-up p50, p99 | | 23 ms, 3.9 s | 38 ms, 12 s | 44 ms, 35 s |
| Computing | 17% | 13% | 17% | 15% |
| Sending, in the nodes and outside them | 5% and 23% | 6% and 33% | 8% and 34% | 6% and 32% |
| Disk, in the kernel and in I/O wait | 3% and 2% | 1% and 2% | 2% and 2% | 2% and 2% |
| Withheld by the hypervisor | 5% | 4% | 4% | 4% |
| Idle | 46% | 40% | 33% | 40% |
| Event loops busy, median: log, compute, gateway | 63, 88, 15% | 44, 71, 52% | 60, 82, 66% | 57, 73, 52% |
| Waiting for | The compute nodes' event loops, and then one connection per database | Packets: an owner holds a round trip for 7 of the 23 ms, and a page thread a fetch for 1.1 ms | The compute nodes' event loops, and a free connection of the client's pool | The same, and page threads that catch up: 23 ms per fetch at the 90th percentile of the nodes |
| Why the last were last | More work: the largest databases. Three waited for pages after a handoff | A slower machine: the last cell had an owner with 0.9 cores withheld | More work: owners at 6,600-9,250 round trips/s. Two more had 0.7 and 1.4 cores withheld | Those tenants' backlogs |

Here the kernel time of all threads of compute nodes and gateways counts as sending. The load's times leave out the three client machines that failed.

### All runs

The longest payment is that of each phase, over the cells. All pools have 300 connections for the busiest tenant unless a row says otherwise. Every audit passed.

| Commit | Cells | Run | Before, s | Zone dark, s | Plus a log node, s | Afterwards, s | Failed |
|---|---|---|---|---|---|---|---|
| `2969102d` | 1 | Printed URL | 7.3 | 36 | | 42 | 103,509 |
| | 1 | Proxy | 5.4 | 13 | | 21 | 0 |
| | 1 | Proxy, power loss | 22 | 26 | 30 | 30 | 0 |
| With a first, ineffective [login fix](reconnect-storms.md#a-zone-loss-at-peak-on-separate-machines) | 1 | Printed URL | 18 | 41 | | 42 | 29,385 |
| | 1 | Proxy, pool of 800, no fault | 55 | | | | 88,491 |
| With the login fix | 1 | Printed URL | 18 | 29 | | 33 | 0 |
| | 1 | Proxy, pool of 800 | 21 | 26 | | 28 | 0 |
| `e758810d` | 10 | Proxy | 1.0-15 | 4.1-34 | | 5.9-41 | 322 |
| | 10 | Printed URL | 1.1-9.8 | 6.4-19 | | 3.5-28 | 0 |
| | 10 | Proxy, power loss, half the rate | 0.3-1.2 | 0.9-1.8 | 2.9-13 | 0.6-22 | 0 |
| | 1 | Proxy | 2.1 | 11 | | 12 | 0 |
| | 1 | Proxy, power loss | 3.5 | 7.2 | 18 | 34 | 0 |

The first seven rows share machines, of which two or more lost over a core to the hypervisor in the later runs, and they had no ramp. So the rows do not compare commits. Three more runs gave no result, because a client host was not ready in time. In the first two runs with a power loss the zone stayed down, since the script could not read its empty files of process ids. In the third it restarted 44 s after the loss, and had caught up 39 s later.

The [second release](page-fetches.md#runs) stalled for 1.9-5.2 s on 24 machines of 5 cores, without TLS or the archive. It was not run again beside this one, so the cause of the difference is not known.

### What stands in the way of the limit

| Obstacle | Measurement | What would remove it |
|---|---|---|
| All writes of a database run on one event loop | The busiest tenant needs 7,200 round trips/s, and most saturated owners serve 5,500-7,400. Their profile is flat, with no symbol above 5%. A pool of 800 connections did not help. At half the rate, eight of ten cells meet the stall target | Writing sessions on several threads |
| A node never gives its heaviest group away, even on a slow machine | An owner with 1.4 cores withheld made no handoff in 25 s, in two runs, while a hot tenant fell 18-21 s behind | Reporting each node's speed with its load |
| The proxy keeps using a slow gateway | With 1.5 cores withheld from one gateway, all six client machines had tenants 10-22 s behind before any fault. That cause is inferred | Ranking gateways by their latency |
| Packets | 10 per request, and 1,200 µs outside the nodes. With a zone dark, event loops wait for a core for 170 µs per request, beside 410 µs of running | A hardware network, and one process per machine with shared connections |
| A lost log node after a lost zone | No client machine that was examined paused for less than 2.3 s, and a hot tenant took over 30 s to catch up at half the rate | A shorter wait before the repair |
| Fetches are uneven | With a zone dark, a cell's busiest log node served 4,400-7,500 fetches/s, and its least busy one 13-450 | Placing page replicas by load |
| A bulk insert fetches uncached pages one at a time | After a handoff, a loading database fetched 13,500 pages in 22 s for 0.3 s of CPU, and its transaction outlasted a timeout of 40 s. Serial fetches are inferred from that ratio | Prefetching beyond 64 searches |
| The load has one connection per database | 90% of the databases take 30 s, and the largest up to 220 s | Several connections in the loader |

The capacity check's constants were left alone. Its gateway and log figures cover what was measured. The compute node's event loop took 277 µs per request without the sender thread and 246 µs with it, against a planned 240 µs; the release's profile has [saved 20-27%](release-build.md#measurements) of a compute node's CPU, but did not run here. More compute nodes would not help the tenant that sets the stall.

## One cell, at `2969102d`

This is a tenth of the region: 4,000 databases with cold data, 40,000 requests/s, TLS, and an S3 archive. The 48 servers have 3 virtual AMD EPYC cores and one node each: 18 log nodes, 21 compute nodes and 9 gateways. Six more machines run the clients. An idle round trip takes 1.3-2.2 ms, and a disk writes 1.1-1.3 GB/s. Packets pass through user-space tunnels that use the machines' own cores. Speed varies between machines and runs. The build is `cargo build --release`, without a profile.

The figures are from one run of `zone-outage --proxy`, and from one load. `run_region.py report --breakdown --load-results DIR` prints them. No request failed, and no answer was wrong.

| | Load of 18 million payments | Steady sale, 15 s | Failover, and 30 s without the zone | Return, 15 s |
|---|---|---|---|---|
| **Time** | 160 s | p50 of a look-up 25 ms, for 725 µs of CPU per request | Longest payment 12.9 s | Not healthy within 15 s; 12 s in two other runs |
| **Limit** | 4 s | 6.5 ms, and 85 µs | 0.16 s | 0.3 s |
| How it is counted | 8 GB, in six logs and three page files, on 18 disks | 3.7 round trips of 1.75 ms: gateway, owner, quorum and 0.7 fetches. The CPU figure is a calculated floor of the three roles | 150 ms of silence, two round trips to fence, and one payment | 30 s of log at 800 bytes per request, twice, on six disks |
| What finishes | A client machine's databases | | A compute node's takeovers | A returned node gets a group |
| Half, 90%, last | 58, 160, 160 s; of databases 22, 27, 160 s | | 0.24, 0.25, 0.26 s | 8.1, 10.7, 10.7 s |
| Longest payment of a client machine: half, last | | 0.45, 5.4 s | 2.3, 12.9 s | 0.95, 20.7 s |
| Pipelined p50, p99 | | 34 ms, 4.5 s | 61 ms, 10.4 s | 68 ms, 18.4 s |
| Look-up p50, p99 | | 25 ms, 4.5 s | 43 ms, 10.4 s | 47 ms, 18.5 s |
| Computing | 18% | 14% | 17% | 16% |
| Sending, in the nodes and outside them | 4% and 25% | 5% and 35% | 6% and 36% | 5% and 33% |
| Disk, in the kernel and in I/O wait | 3% and 2% | 2% and 2% | 3% and 2% | 3% and 2% |
| Withheld by the hypervisor | 2% | 3% | 3% | 2% |
| Idle | 46% | 40% | 34% | 39% |
| Event loops busy, median: log, compute, gateway | 71, 90, 12% | 48, 76, 51% | 61, 93, 58% | 66, 86, 52% |
| Waiting for | The compute nodes' event loops | The next packet; most of a request's 25 ms pass outside its owner, which holds a round trip for 7.6 ms | The compute nodes' event loops | The same, and the returned log nodes, whose fetches take up to 52 ms |
| Why the last were last | More work: the largest database has 2 million payments and one connection | More work: the busiest tenant's owner | The same, on 14 nodes | That tenant's backlog |

The shares are of all cores of the reachable servers, from the kernel's counters; those of the load end when 90% of the databases were loaded. Computing is the nodes' user time. The kernel time of event loops counts as sending, and that of other threads as disk. Time outside the nodes is mostly the tunnels, and includes the disk's loop device and the sampler. An event loop is busy while it runs or waits for a core.

### What limits it

1. **One event loop per database.** The busiest tenant sends 4,500 requests/s, or 7,200 round trips. Its owner serves 5,500-7,000 here, against 19,000 on an idle 32-core machine. That tenant falls behind with or without a fault, and it is 11% of the requests, so it sets p99.
2. **Packets.** The servers send 10 per request, and spend 1,240 µs per request outside the nodes. The busiest event loops wait for a core for 10-50% of the time, although the machines are 40% idle.
3. **Logins, without the proxy.** In the same run with the printed URLs, the dark gateways' clients could not log in for 40 s, and 103,509 requests failed.

The disks are not the limit: 1.4 reads and 0.43 writes per request, at 0.4 ms each.
