# Ten cells on separate machines

## Problem

The target is 40,000 databases and 400,000 requests/s through a zone loss. Before this work, one cell had run on separate machines once, without a script, with eight independent clients. Its hottest tenant was therefore far smaller than that of one Zipf distribution over 4,000 databases, which gets 4,500 requests/s.

## The harness

| Question | Options | Choice |
|---|---|---|
| One workload from many machines | Independent sales on disjoint databases; a coordinator that hands out requests; every process generates the whole schedule and keeps its share | The last. The threads of one process already worked that way, and it needs no traffic. |
| Merging | The worst shard's p99; histograms | Histograms for each second, about 240 KB per client and run when compressed. The shard with the top tenant would otherwise define the cell's p99. |
| Timing of faults | A driver that sends commands; each host follows the schedule by its clock | The clock. A driver cannot reach a zone that is cut off, and needs seconds to reach hundreds of hosts. The cost is a fixed wait for loading, and a failed run if that is too short. |
| Destroying a log node | SIGKILL; SIGSTOP and deletion of its data | SIGSTOP, because a kill sends resets, which is the easy case. |

## The rehearsal on one machine

Ten cells of 15 nodes and 40,300 databases, on 20 cores that other work also loaded, so the times are upper bounds.

| | Empty databases | After loading all and a short sale |
|---|---|---|
| Until healthy | 3-6 s | 7 s from the log nodes' disks |
| Creation | 10 s from 20 commands, 25 s from one at a time | |
| `status`, `status --json` (7.7 MB), `db list` | 0.3, 0.5, 0.1 s | |
| One more `db create` | 0.1-0.3 s | |
| Most memory of a log node, compute node, gateway, control | 61, 41, 33, 140 MiB | 111, 134, 40, 151 MiB |
| Most file descriptors, without clients | 85, 72, 41, 145 | 86, 74, 41, 145 |
| Disk, all replicas | 0.2 GB | 7.4 GB |

Cells share nothing, and none of this grew faster than the job. Two things did, both in control:

- Each request that derives password verifiers started a thread per core. Twenty `db url` commands at once starved the event loop, and half of them failed with a handshake timeout. Control now derives one batch at a time.
- Every client fetched its whole cell's URLs, at one key derivation each, which is clients times databases. Each client now creates only its own databases and keeps their URLs.

The sale in the rehearsal was correct, but 150 nodes saturated the machine, and its p99 was 0.2-8 s.

## Finding a pool that holds one cell

Each row is one `zone-loss` run at 40,000 requests/s. Nodes are per zone, as log/compute/gateway. The first three columns of results are p99 of pipelined payments without a fault, the stall at the zone's loss, and the stall at the log node's loss.

| Hosts per zone | Nodes | Top pool, accounts | p99, ms | Zone, s | Plus one, s | Compute, µs |
|---|---|---|---|---|---|---|
| 3 of 8 cores | 3/3/2 | 84, 100 | 9,110 | 11.1 | 13.4 | 132 |
| 3 of 8 | 3/6/3 | 84, 100 | 10,027 | 18.6 | 26.4, then 4,977 failed requests | 208 |
| 6 of 4 | 3/3/2 | 84, 100 | 3,899 | 11.0 | 15.9 | 131 |
| 6 of 4 | 3/6/3 | 84, 100 | 3,899 | 10.1 | 16.1 | 190 |
| 3 of 8 | 3/3/2 | 400, 100 | 942 | 3.8 | 5.1 | 134 |
| 3 of 8 | 3/3/2 | 400, 1,000 | 309 | 3.8 | 6.0, and 18.7 after the return | 137 |
| *With ownership by load and the cell-wide round schedule* | | | | | | |
| 8 of 4 | 3/3/2 | 400, 1,000 | 47 | 1.65 | 6.1 | 141 |
| 6 of 4 | 3/4/3 | 400, 1,000 | 75 | 3.8 | 5.3 | 156 |
| 6 of 6 | 3/5/3 | 400, 1,000 | 66 | 1.11 | 5.1 | 170 |
| 11 of 4 | 3/5/3 | 400, 1,000 | 32 | 1.03 | 4.7 | 181 |

1. **The client's pool was the first limit.** The default assumes a mean latency of 15 ms. Here a look-up takes 10-20 ms and an interactive payment about 100, so the top tenant's queue grew without a fault. My first guess was compute, and doubling the compute nodes made it worse.
2. **Large machines do not help on this network.** Packets pass through one tunnel thread per machine, which was 65-80% busy on the 8-core hosts. The server machines spend 60-130 µs outside celldb for each packet that they send, more in all than celldb itself.
3. **More compute nodes cost more per request,** because each sends its own quorum rounds: 3 per zone use 131-141 µs, and 5 use 170-190. They still lower the stall, since the backlog of a takeover drains from the spare time of the busiest thread.
4. **The top tenant's thread is the remaining limit.** It is 70-80% busy before a fault. Its profile is flat: 26% kernel, and no symbol above 5%, with `memmove`, the allocator and the page cache look-up on top. On a machine whose host withholds CPU time, it saturates at 0.85-0.9 of a core, and that tenant alone falls seconds behind.

Tried without a gain:

| Change | With | Without |
|---|---|---|
| `MIMALLOC_PURGE_DELAY=-1`, against page faults; two cells, crossed over | 173 and 184 µs on compute | 175 and 183 µs. Huge pages already hold 70% of the memory. |
| `busy_cpu_percent = 80` instead of 95; one run each | Stall 1.29 s; 3.74 s at the dark gateways | 1.12 s; 4.36 s |

`celldb plan` had used 100, 55 and 13 µs from one machine, which gives 3/3/2. It now uses 150, 75 and 17 µs, which gives 3/5/3.

## Ten cells

These runs had cached data and the first release's engine. [time-breakdown.md](time-breakdown.md) has the later ones with cold data.

| One node per machine of 4 cores | 1 cell | 3 cells | 10 cells, run 1 | 10 cells, run 2 |
|---|---|---|---|---|
| Stall, s | 1.12 | 1.22-1.43 | 1.10-2.69 | 1.02-1.61 |
| At the dark gateways, whose clients had a timeout of 3 s | 4.15 | 3.67-3.74 | 3.54-4.82 | 3.36-4.52 |
| Stall after one more log node, s | 4.52 | 4.72-5.05 | 4.65-7.21 | |
| Pipelined p99 without a fault, ms | 44 | 34-46 | 28-69 | 26-87 |
| CPU per request of log, compute, gateway, µs | 95, 182, 72 | 104, 183, 69 | 111, 192, 74 | |
| The same with a zone gone | 72, 153, 61 | 79, 155, 58 | 86, 163, 63 | |

- The first ten-cell run used 6 hosts of 6 cores per zone, which had given 1.11 s with one cell. Its worst cell took 2.97 s. One cell is one sample; ten draw ten sets of machines and hot spots, and the target is about the worst of them.
- I expected one node per machine to close that gap. It lowered p99 without a fault from 40-1,483 ms to 28-69 ms, but the worst stall only to 2.69 s, and to 1.61 s in the next run on the same machines. The hypervisor withheld 129 µs per request during the first of those faults and 85 µs during the second.
- The second run's log node fault did nothing. The first run's repairs had emptied those nodes, the cells counted as healthy, and I had not run `config apply`. The report showed it as a phase with no takeover. The pause, overload and double-rate runs at ten cells also had two loaded log nodes in that zone instead of three.
- A zone plus one log node costs at least 2.4 s even in an idle cell, because a repair waits 1.5 s after the failure timeout. That is close to the clients' 3 s timeout, so at peak many of them also reconnect, which doubles the run's timeouts. A shorter wait was not tried.

What would help next, in order: less CPU per request on the top tenant's thread; spreading one tenant's connections over a zone's gateways, since its URL names only one of them; and fewer quorum packets per request, which would lower latency on this network.
