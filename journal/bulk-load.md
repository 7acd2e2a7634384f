# Loading the cold model

## Problem

Loading 18 million payments, about 8 GB, took over 10 minutes on a 32-core machine and held over 40 GB of log.

The roofline is the disk, at about 1.1 GiB/s for all replicas. Counters per thread, for a twentieth of the model, showed where its bytes went:

| Writer | MB | Cause |
|---|---|---|
| Log flushes | 3,230 | Six replicas. A transaction of 1,000 random keys changes about one index page per row. |
| Pre-writing of segments | 3,370 | No segment was recycled |
| Page tables | 2,950 | Each change becomes a patch, and patches cause merges |

A segment holds the records of all groups, and one live record keeps it. The groups with the most records were checkpointed early, but the others only every 20 s, so a log was as long as 20 to 40 s of the load. Every new byte then needed a zeroed one first, and every segment was read again for its index file.

## Options

| Option | Result |
|---|---|
| Keep more released segments | Not built. It saves the zeros but keeps the long log, and competes with a full disk. |
| Allocate segments without writing them | Not built. Every flush would change file system metadata, which delays the commits of other databases. |
| Checkpoint the group with the oldest record, instead of the largest | Not built. On a slow disk, the loading group would wait behind all the others. |
| **The largest first, then any group that 256 MiB have followed** | Built. The sale takes over 20 s to write that much on a node, so it gets no more checkpoints. |
| Load in key order, or create the indexes afterwards | Not built. The indexes would be denser than those of a real tenant. |
| **Transactions that grow with the table:** a quarter of the loaded rows, from 1,000 to 20,000 | Built. This changes the load generator, not the server. |

## Results

A twentieth of the model, test builds on a busy machine, one run each. A node's log stays under 400 MB here, so the difference is that of the larger transactions.

| `demo --cold --databases 200` | Before | After |
|---|---|---|
| Load, s | 26.6 | 16.8 |
| Log flushes, MB | 3,230 | 2,790 |
| Page tables, MB | 2,950 | 440 |
| CPU of compression and merges, s | 23.7 | 8.6 |

The whole model, with both changes, on a reserved 32-core AMD EPYC virtual machine. One run of a release build without link-time optimization; the earlier version was not run again.

| `demo --cold` | |
|---|---|
| Load | **194 s.** The target is 180 s. |
| Most log on nine nodes, sampled every 10 s | **6.4 GB** |
| Written | 60 GB of log, 12 GB of zeros and indexes, 25 GB of tables |
| Read | 25 GB of log for the pages, 13 GB by its maintenance, 41 GB of tables |

After 113 s, 3,936 of 4,000 databases were loaded. The largest ones take the rest: each has one connection, whose statements and commits do not overlap. The pages also fall behind the newest 4 MiB of the log, which are in memory, and then read their records from the disk.

The figures for tables are lower bounds, because the kernel's io_uring workers submit some writes and were not all counted.

A wrong lead: with `--cache-mib 8`, one database of 120,000 payments took 109 s. That option also limits the compute nodes while they load.
