# Where the time of the main job goes

## Questions for separate machines

One 32-core machine does not hold a full cold cell at its peak, and its nodes share a disk, a kernel and a clock. So it cannot answer these.

1. Does one cold cell, with TLS and the archive on, meet T1 and T3 with 2 ms between zones and with lost unsynced writes? What limits it at the peak, and above it? The smallest pool is that of `celldb plan`, with one node per machine so that a machine's time belongs to one role.
2. Do ten such cells hold 400,000 requests/s through a zone loss (T9), at 90% of one cell's throughput per core?
3. Does P5 hold with routers per cell? Two cells answer that.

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
