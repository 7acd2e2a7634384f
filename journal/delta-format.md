# Byte ranges or copies in deltas

## Problem

A commit logs the byte ranges that it changed. When SQLite inserts into an index page it shifts the cell pointers, and when it rebalances it moves whole cells, so many logged bytes already exist elsewhere in the page. Every logged byte is sent to six replicas and written to six disks.

## Options

1. **Byte ranges.** A delta only overwrites. Replaying the log over any mixture of old and new content gives the right page, so torn writes, checkpoints, page copies and page repair need no further mechanism ([page files](page-files.md)).
2. **Ranges and copies.** A delta may also copy bytes from the page's previous version. The encoder indexes that version's words and searches every changed range of 32 bytes or more. Such a delta needs exactly the previous version, and a torn page has lost it.
3. **Copies with a doublewrite file.** A log node first writes dirty pages to a ring of 64 MiB, in batches of up to 256 with an `fdatasync` each. Only this variant of 2 could be durable.

Logging each page whole at its first change after a checkpoint, as PostgreSQL does, was rejected without building it. Replicas checkpoint independently of the owner, and one image costs as much as the copies save in eight payments.

Options 2 and 3 are in "Try copy deltas, warm successors and a naive takeover" (`3413642`), and "Remove the experimental variants" (`0a87844`) removes them. They have the write path only. Restoring from the ring, skipping applied deltas during replay, and repairing a page that keeps changing were not built, so their cost is a lower bound.

## Measurement

```sh
scripts/run_experiments.py short short+CopyDeltas short+CopyDeltas+Doublewrite
```

4,000 databases at 40,000 requests/s, alternately on a 32-core virtual machine, with seeds 1 and 2. The figures cover the 3 s before a zone freezes. The successors then read the pages that the deltas had built, and every answer was right.

| | Ranges | Copies, unprotected | Copies, doublewrite |
|---|---|---|---|
| Log bytes per payment | 1,466, 1,460 | 960, 935 | 970, 963 |
| Bytes written to all disks per request | 6,094, 5,174 | 4,860, 3,802 | 8,927, 9,219 |
| Compute CPU per request, µs | 131, 139 | 136, 143 | 142, 145 |
| Log node CPU per request, µs | 86, 90 | 88, 92 | 90, 93 |
| Pipelined payment p50, ms | 4.4, 4.5 | 4.4, 4.7 | 5.6, 5.3 |
| Pipelined payment p99, ms | 8.3, 9.2 | 8.5, 309 | 24, 29 |

Runs with ranges also sometimes have a p99 of hundreds of milliseconds without a fault, so the 309 ms says nothing about copies. The differences in CPU are within the noise. The databases are small; with 1,000 payments in each, ranges take 2,600 bytes per payment, and copies were not measured.

## What was wrong

The guess was that a third fewer bytes would save CPU on the log nodes. It saves none, because their cost is per packet and per `fdatasync`. And the log is the smaller part of what the disks write: protecting the pages adds about four times what the shorter log saves.

## Choice

Byte ranges, so the format stays at version 1. Copies save 35% of the log and of its traffic between zones. To be durable they write 60% more to disk, and as built they triple the p99. They would also end the property on which crash recovery, page repair and page copies all rest.
