# The write-ahead log

## Problem

All groups of a log node share one log with one `fdatasync` per batch. The protocol needs more than a Raft log gives: a lagging replica skips ahead and fills the hole later, a damaged record must become "do not know" and not "never had it", and a zone outage makes logs a day long. The simulator must run the same code, deterministically.

## Options

**raft-engine 0.4.2** is TiKV's shared log, and was the first candidate. From its source:

| Need | raft-engine |
|---|---|
| Holes | `panic!("memtable {} has a hole")` |
| Damage in the middle | Three recovery modes: fail, tolerate a bad tail, tolerate anything |
| Small index | One entry per record: file handle, offset and length |
| Simulation | Has a `FileSystem` trait, but `write` blocks until the sync, and recovery uses threads |
| Dependencies | 80 crates in its tree; entries are protobuf messages |

Speed does not decide. Two 3,300-byte records per flush, 6,000 flushes after 12,000 to warm up, 8 MiB segments, recycling on and compression off, ext4 on virtio, on a shared machine (load average 10). raft-engine got the payloads through its key-value `put`. Ranges cover three alternating runs:

| | p50 µs | CPU µs per flush |
|---|---|---|
| This log | 165-204 | 66-75 |
| raft-engine | 128-153 | 59-85 |
| Plain 8 KiB overwrite and `fdatasync` | 149-181 | 56-63 |
| The same with `O_DIRECT` | 120-163 | 47-51 |
| `O_DIRECT` and `O_DSYNC` | 147-177 | 46-59 |

Three earlier runs had the first two rows the other way round (129-141 against 165-195 µs), so their difference is noise. Nearly all of the cost is the system calls, and only fewer flushes reduce it. `O_DIRECT` saves about a fifth of the CPU. It was first rejected, because the event loop read old records through the page cache. Those reads now run on other threads, and the cached segments took a sixth of the memory of the cold scale model, so segments use it. The price is a disk read for each record that the archiver finds outside the newest 4 MiB.

The missing holes ruled raft-engine out.

## Decisions

**A summary per segment instead of replaying removals.** With removals in the log, segments can only be deleted oldest first, or a removed record returns. Merged chunks would then be copied again on every lap. A summary of the LSN ranges that each group holds is about as small as the metadata, and lets any segment go. It also turns damage in old segments into an exact list of lost records.

**Revisions.** The summary alone has a hole: record 10 is replaced, the replacement is damaged, and the original is still in an older segment with a valid checksum. Records carry no epoch, so each chunk carries a number that changes whenever its group loses a record.

**A new segment at every start.** Appending after a torn frame would make "a valid frame after an invalid one" ambiguous.

**An index file per segment.** A day at 5,000 records per second is 432 million records, so even 8 bytes each are 3.5 GB. One flush rarely has two records of one group, so batches do not help. The figures are calculated for 276 GB in segments of 32 MiB:

| Option | Entries in memory | A restart reads | During the outage |
|---|---|---|---|
| Rewrite old records by group, as chunks of 64 to 256 KiB (the first design) | 1 to 4 million | 276 GB | A scattered read and a second write of every record |
| A snapshot of that index | The same | The snapshot | The same, and the event loop writes the snapshot |
| **An index file per segment, and one entry per group and segment** | 240,000 with 11 groups per node | 0.5 GB | One sequential read |

Measured with records of 2.6 KB in 11 groups, by `cargo test -p celldb-storage --test log_store -- --ignored --nocapture`. The newest segments, which have no index, account for nearly all of it.

| Log, MiB | A restart reads, KiB | Entries in memory |
|---|---|---|
| 800 | 458,864 | 145,574 |
| 1,600 | 459,078 | 145,871 |
| 2,400 | 459,284 | 146,157 |

The scattered reads now fall on the catch-up, which reads each record twice instead of four times. The index is built by scanning the segment. Building it from memory would save that read, but memory omits records whose removal is not durable yet, and a crash would then report them as damage. The price of not reading a segment at the start is that its damage is found later, by a read or the scrubber.

## Wrong guess

Pre-writing in 16 KiB pieces seemed small enough. The kernel (7.3) then cached the file in 16 KiB folios, and `/proc/self/io` charged 24,592 bytes for each 8,192-byte flush. With 4 KiB pieces it charges 8,196. The time per flush did not change measurably. raft-engine, whose files are pre-filled in large pieces, was charged 1.6 MB per flush.

## Pre-writing with direct I/O

Single-block writes made pre-writing 6% of a log node's CPU while its log grows. Zeroing 1 MiB at a time with `O_DIRECT` moves the allocation of cache pages to the first flush, but costs less in total. CPU µs per flush of 8 KiB with no truncation, four alternating runs at load average 59:

| Pre-writing | Pre-writing alone | Total |
|---|---|---|
| 4 KiB writes through the cache | 16.7-18.6 | 87-117 |
| 1 MiB direct writes | 3.8-4.5 | 75-86 |

## Small limits

With a 64 MiB limit and a zone down, a test with real processes saw writes refused for 11 s at a time. Segments could be half of the limit, sparse ones waited 60 s, and checkpoints ran only on their timer. A copy's first checkpoint was also often incomplete, and the next one came 20 s later. All four now follow the limit.
