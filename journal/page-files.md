# Page files

This is the store of release 0.1.0. [page-store.md](page-store.md) describes its replacement.

## Problem

A full replica applies about 3,000 commits per second, each to about nine pages, over thousands of databases. Checkpoints must not delay fetches or the WAL's `fdatasync`. File descriptors and memory must not grow with the data, and an idle database may take 128 KiB.

## Layout

| Option | Why not |
|---|---|
| A file per database | A checkpoint needs a sync per changed database, or `syncfs`, which also waits for every other node on the disk. It needs a cache of descriptors. |
| A key-value store | Its own log and compaction repeat work that the replicated log has done. |
| A fixed sparse range per database | 100 GB each in a 16 TiB file allows about 170 databases. |
| Extents that double | Up to half of the file's length is holes, which misleads every tool that reads lengths. |

These were rejected by reasoning, not built. The choice is one file per group, with extents that grow by an eighth.

## No high-water mark

After a crash, pages may be ahead of the checkpoint, and replay passes through states in which they are invalid. The first plan was to store the highest LSN ever written, which needs a sync before every eviction, and to refuse reads below it. It is unnecessary: a page whose checksum is valid and whose LSN is at most the applied LSN is the right version. An invalid one starts a repair, which ends quietly if replay mends the page first. The same rule makes a fuzzy copy, a checkpoint that is written while applying continues, and a crash during a copy need no code of their own.

## Two manifests instead of a rename

A rename needs a directory sync per checkpoint, and a job that renames can bring back a group that was removed meanwhile. A job that holds two open files can do neither.

## Cache size

180,000 commits of nine pages (six hot, three random) over 2,000 databases of 64 pages, Zipf 1.0, in 32 groups, with the files in the kernel's cache and a checkpoint per group every 60,000 commits. CPU time of the process, three runs on a shared machine:

| Cache | CPU µs per commit | Slowest tick |
|---|---|---|
| 1 page (a read and a write per delta) | 29-32 | 0.5 ms |
| 8 MiB | 29-31 | 0.5 ms |
| 32 MiB (default) | 20-24 | 1.9 ms |
| 128 MiB | 12-15 | 1.9 ms |

The syncs are 2-3 µs of each figure, and about 4.6 KB per commit reaches the disk. The default is 32 MiB because a development cell has nine log nodes on one machine. 128 MiB would save about 9 µs per commit on each of three replicas, which is 5 µs per request of the sale.

## What the simulator found

A copy first demanded every page at the LSN of the database list or later. With one full replica damaged and the intact copies on replaced members, whose pages no longer advance, it waited for ever. The first fix restarted the copy after every peer had timed out. That failed the test with a lossy network, and would have discarded hours of progress after any outage. Now the copy accepts older pages for the blocked ranges, and replays from the oldest reply.

## What real processes found

Scrubbing had one cursor for all groups. After a restart its first pass ran before any group was loaded, and then it paused for 60 s. Two flipped bits stayed unrepaired until the other copies were lost, and the group stopped. The simulator's pause of 1 s hid that. Each group now has its own cursor, and its first pass starts when it is loaded.

## Checkpoints delayed the log

In every run of a full cell, the p99 of payments rose from 7 to 14 ms about 16 s after the start. I had blamed the zone fault, which comes at about that time, and the quorum of four out of four that follows it. A run without a fault did the same. A log of slow flushes showed one of 14-20 ms every second from the first checkpoint on: its `fdatasync` put a whole group's pages on the device at once, and the log's flush queued behind them.

A checkpoint now writes its pages back 32 at a time with `sync_file_range` before it syncs. In a small C program on a busy machine, one thread flushed 4 KiB every 2 ms while another synced 3,000 scattered pages every 100 ms. Two runs each:

| Pages at a time | p99 of a flush, ms | Time per checkpoint, ms |
|---|---|---|
| All | 19.8, 10.7 | 93, 65 |
| 128 | 6.9, 10.7 | 61, 77 |
| 32 | 3.9, 5.3 | 74, 89 |
| 32, with a pause of 1 ms | 5.8, 3.2 | 191, 186 |
| 8 | 5.6, 9.0 | 132, 118 |

In a full cell with a zone dark, p99 then fell from 11-18 ms to mostly 8-13 ms. Smaller batches with pauses (16 pages, and twice their time), and pre-writing log segments in 128 KiB pieces with pauses, made no difference that one or two runs each could show, and were not kept.
