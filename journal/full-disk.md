# A full disk

## Problem

Nine log nodes that shared one 8 GiB file system all stopped with `ENOSPC` in a bulk load, although each refused writes below 256 MiB of free space. On a 2 GiB tmpfs, two `INSERT`s of 100 MB reproduce it: the second is admitted with 1,160 MiB free, and 25 s later no block is free and log nodes exit.

There were four causes.

1. A commit was admitted whatever its size. It takes nine times that on a shared file system: six logs and three page files.
2. Each node counted on the same 256 MiB. Nine page caches of 32 MiB alone are more.
3. Pre-writing a segment on a nearly full disk took every remaining block, failed, kept them, and tried again each second.
4. A log that has no commits still writes: a node's disk clock advances every 100 ms, and a takeover stores a promise. Once any program has taken the last block, a node could neither run nor restart.

## Options

Only the chosen ones were built.

| Option | Result |
|---|---|
| A larger fixed reserve | Any reserve is smaller than some commit. |
| Replicas refuse records that do not fit | The owner has already committed locally, so the group's reads would wait behind that commit. |
| Allocate each node's whole reserve as a file | 2.3 GiB for each `celldb dev` cell and each test. |
| **Replicas report the largest commit that fits; the owner refuses a larger one before it appends** | Mends 1. It costs a commit below 1 MiB one shift and one comparison. |
| **Count the configured log nodes on the same host and device** | Mends 2. |
| **Leave a segment sparse if it cannot be pre-written** | Mends 3. |
| **An 8 MiB file per node, from which a log write that finds no space takes its own size** | Mends 4. Releasing all of it at once would give it to whatever has filled the disk. |
| **A write without space waits instead of stopping the node** | Covers what admission cannot foresee: other programs, and large commits of several groups at once. A restart frees nothing, so stopping gained nothing. A failed sync still stops the node. |

A checkpoint postpones its pages instead of waiting, because it runs on the thread that serves fetches.

## Result

On a 2 GiB ext4 image with a whole `celldb dev` region, the third `INSERT` of 40 MB is refused with 912 MiB free. After `dd` had taken every remaining block, reads continued for the 3 minutes of the test. The data of the nodes that had stopped in the reproduction opened with all 200,000 acknowledged rows once the file system was enlarged.

`crates/celldb/tests/operations/full_disk.rs` tests admission by size, a bulk load, two cold starts on a file system without a free block, and a start without the emergency space.
