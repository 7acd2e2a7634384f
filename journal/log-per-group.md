# One log per placement group

## Problem

A zone loss orphans about 1,300 of a cell's 4,000 databases at once. The starting design gave every database its own log and epoch, and fought the resulting storm with batching: one `Prepare` message per node pair, one `fdatasync` per batch, priorities for databases with waiting clients.

Batching hides the packets and the disk writes, but not the state. Every other rule of the protocol also runs once per log:

| Work | Per database | Per group |
|---|---|---|
| Takeovers after a zone loss | 1,300 | 21 |
| Replicas that a restarted log node recovers, each with two phases and five peers | 2,700 | 44 |
| Repairs after a zone and a log node are lost | 2,700 | 43 |
| Entries in a log node's heartbeat, which doubles as the pre-vote | 2,700 | 44 |
| State of an idle database on a log node | epoch, history, incarnations, index | none but its pages |
| Creating a database | a log on six nodes | a map entry |

These are counts, not measurements. The starting design already had groups that share a replica set and a succession order, so the databases of a group would always have moved together.

## Options

1. **A log per database**, batched everywhere. It allows one database to move alone.
2. **A log per group.** A record is one database's commit. There is no storm to manage, because there are only 64 logs.
3. **A log per cell.** One owner would serve the whole cell, so this was not tried.

Option 2 was built. A cell with as many groups as databases approximates option 1. With 1,024 databases at 10,240 requests/s and a frozen zone, three runs each on 32 virtual cores:

| Groups | Stall, s | CPU per request, µs |
|---|---|---|
| 64 | 0.65, 0.58, 0.61 | 492, 510, 602 |
| 1,024 | 0.62, 0.64, 0.65 | 586, 572, 708 |

The expected gain in the stall did not appear. At this size 340 takeovers share their packets and `fdatasync` calls as well as 21 do, and the failure timeout is nearly all of the stall. What groups save is 12-19% of CPU in normal operation, and the state in the table above. More than 1,024 groups were not measured. [Without shared `fdatasync` calls](takeover.md#each-mechanism), the number of groups does matter.

## What it costs

- **A hot database cannot move alone.** It takes 1/64 of the cell with it. With Zipf traffic the top tenant is 11% of the load and its 62 neighbours about 1.4%, so little is lost.
- **A large commit delays its group.** Its records are contiguous in the log. Other groups are not delayed, because each has its own 2 MiB window. Interleaving the parts of several commits was rejected: replicas would have to stage them across checkpoints.
- **A repair copies a whole group,** 300 GB in a cell of 20 TB. The group serves meanwhile.
- **An LSN counts the commits of the group,** not of one database.

## Related choices

- **Promises carry the tail.** A second round trip to fetch it from the best replica is the usual design. But the window bounds the tail at 2 MiB, and it is normally a few records. Sending it with each promise removed a message type, and the race in which the chosen replica's log changes in between.
- **The cell map is a database.** A separate single-value consensus would have been short, but needs its own catch-up, snapshots and scrubbing. As pages in group 0 it gets all of those from the code that serves tenants.
- **Heartbeats are the pre-vote.** A pre-vote request is extra work exactly when a zone fails. Log nodes instead publish every group's vacancy all the time, in about 700 bytes.
- **Eager takeover, lazy open.** Every group always has an owner, so the first request to an idle database after a failover pays for page fetches only.
