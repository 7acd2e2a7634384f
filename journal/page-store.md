# The page store

## Problem

The cold sale held 500 requests a second, at about 30 device operations each ([cold-baseline.md](cold-baseline.md)). One thread per log node read one page at a time, and applying a commit read each cold page before the next record. The targets are 40,000 requests a second, 2.5 operations per request over all replicas, and stored bytes of twice the database.

The roofline, per request: 1.38 cold pages are fetched, and 0.66 of them are then changed on each of three replicas.

| Design | Calculated operations per request | Built |
|---|---|---|
| In place. The replica that served a page still has it; the others read it; all write it. | 1.38 + 1.32 + 1.98 = 4.7, plus hot pages | 4a7299f |
| A log of records with a page table, and deltas with back pointers | 1.38 + 1.32 = 2.7, plus the table's writes | No |
| A log-structured merge tree of images and patches | 1.38, plus large sequential transfers | cabe243 |

Back pointers looked cheapest at first, because a delta is only appended. But each delta must be read once when its chain is merged, and that read is random. Sorted runs make it sequential. They also have no page table to update in random places: their indexes are immutable, so they can be cached, and evicted without a write.

## Comparison

```sh
cargo run --release -p celldb-log-node --example page_benchmark -- . --rate 20000 --warm-up-seconds 25 --seconds 35
```

Three replicas of 440,000 pages with 8 MiB each, on one ext4 disk of a reserved 32-core AMD EPYC virtual machine. That is a third of a cell's data under half of its peak. There is no SQL, network or log. Every fetched page is verified. Three alternating runs each; both served every request.

| Per request | In place | Merge tree |
|---|---|---|
| Operations submitted | 5.7-6.8 | **1.68** |
| ... fetches | 1.36 | 1.37 |
| ... others | 2.0-2.4 reads, 2.3-3.0 writes | 0.26 reads, 0.05 writes |
| Operations at the device, after the kernel's merging | 5.0-5.4 | **1.69** |
| KB read, written | 16.8-18.2, 9.4-12.4 | 17.6-17.8, 8.4-8.6 |
| CPU, µs | **88-90** | 121-132 |
| Stored bytes per database byte | 3.00 | **1.84**, at most 1.98 |
| p50, ms | 1.3-1.6 | 0.8-1.0 |
| p99, ms | **2.5-3.0** | 3.6-4.4 |
| Loading, s | 16.6-18.3 | 7.3-7.8 |

The merge tree stays: only it meets the targets for operations and space. It costs 40% more CPU in the page path, and a millisecond at p99.

In a profile at 30,000 requests a second on a shared machine, the page threads had 61% of the samples, two fifths of that in the kernel, and compression and merging had 31%. Finding a page in the runs took 12%. At that rate, 14,000 fetches a second per replica, p99 was 179 ms and the page threads were nearly saturated.

Reads were then aligned to the device's sectors instead of 4 KiB. A fetch now reads 2.4 KB, where 6 KB follows from the former alignment.

## Cached data

`celldb demo --databases 400 --rate 8000 --history 300 --duration 40` on a busy machine, two alternating runs each. The threads of the page path took 3.4-3.5 s of CPU in release 0.1.0, and 7.2-7.7 s with the merge tree, of about 170 s for all threads. So the store costs the cached sale about 2% of its CPU. A quarter of its time is compression and merging. The page thread has since handled commands in slices of 200 µs instead of polling every group after each; that was not measured.

## Compression

9,805 pages of the sale, each compressed alone, through the libraries' Python bindings on a busy machine:

| Codec | Size | Compression, µs | Decompression, µs |
|---|---|---|---|
| LZ4 | 0.74 | 9 | 5 |
| zstd -5 | 0.79 | 9 | 6 |
| zstd -1 | 0.67 | 15 | 9 |
| **zstd 1** | 0.50 | 26 | 14 |
| zstd 3 | 0.51 | 35 | 16 |

Hexadecimal keys have no repetitions, so only entropy coding shrinks them, and negative levels have none. Other match lengths with a smaller hash table gained nothing. At 0.50, three replicas leave a third for garbage. Merging everything at 40% gives a mean of 20%; extents that wait for a checkpoint or for reuse take most of the rest. That percentage and the growth factor of 6 were calculated; [disk-time.md](disk-time.md) tunes them.

## What the tests changed

- **Flushes can take the space that a merge needs.** A test that kept writing on a disk with 32 KiB free stopped for good. Admission prevents that by refusing writes 256 MiB earlier, but a merge could use up that reserve by itself, with inputs that only a checkpoint frees, while the checkpoint waits for its flush. Such inputs are now limited to 64 MiB, and a checkpoint that only frees space skips the flush.
- **Tests of full disks wrote repeated strings,** which no longer filled anything. They now write bytes that do not compress.
- **A changed random sequence found two faults outside storage.** The simulated compute node asked a random log node for the map, which has no bound on its delay, unlike the real one. And a gateway under a partial partition never sent its clients away.

## Damage

A small table from a flush can span the key range of a whole group. If its index is lost, nothing says which pages it changed, and an older version of any of them would pass verification. The index is therefore stored twice, for 2 to 4 more bytes per record. If both copies are lost, every page in the range counts as damaged.

A merge cannot wait for a repair, and must not drop a damaged record, which would uncover the older version. It writes an image of zeros, which needs no new kind of record: it fails verification like any damaged page.

## Patches cost reads

Merges were planned by bytes, and a patch of the sale has an eighth of an image's. A replica that serves no fetches stores only patches, so it needed 1.8 to 4.9 reads per page, exactly when a failover switched to it. A profile of `e20f9aff` weighted patch bytes by 4, which took the reads after a failover from 2.1 to 1.25, for 2.5 times the merge writes on those replicas. A weight does nothing for patches of a few bytes, so patches are now counted, each as half an image. That is the same for the sale, and was measured again [only in the page benchmark](#reads-per-fetch). Storing the count would have changed the manifests' format, so after a restart it is estimated from the size of each table's index, at 4 bytes per record.

## Copies

The target of a copy dropped every message of its peers while it had a backlog, which the copy itself caused: 47 to 1,083 replies per copy of 720 MiB, each a timeout of 300 ms. It now accepts them, and bounds its requests instead. A first version counted requests against the buffers' memory. With a small cache that left one request in flight, and a source that dropped it while pacing stalled the copy, so the window has a minimum. The pacer also slowed down without any client, on the jitter of idle log flushes. It now gets only the flushes that carry a commit, and waits for a baseline. Pages are still decompressed and compressed again.

A version in which the source verifies each page but sends its stored frame, which the target writes as it is, doubles the rate. With `--rate 8000 --pages 440000 --memory-mib 32 --warm-up-seconds 4 --sources 2 --copy`, which has no network, on the reserved machine, three alternating runs each:

| | Whole pages | Stored frames |
|---|---|---|
| MiB/s of pages | 207-228 | **462-475** |
| p99 of the requests meanwhile, ms | 5.6-6.2 | 4.8-5.1 |

It is not merged yet. It changes the simulator's random schedule, and seed 277 with leases then loses a zone while the map has eight members. That [known wait](bug-cold-start-counts-removed-member.md) is no more frequent than before, at 1 of 1,500 other seeds with and without the change, but a test requires that none of the fixed seeds meets it.

## The log role in the cold sale

The whole cold model at 20,000 requests a second without a fault, on the reserved machine. One run of 20 s, from the kernel's counters per thread, per request:

| Threads | CPU, µs | Context switches | KB read | KB written |
|---|---|---|---|---|
| Event loops | 139 | 0.78 | | |
| Log flushes | 35 | 0.74 | | 2.4 |
| Log maintenance | 1 | 0.02 | 0.4 | 0.3 |
| Page threads | 75 | 0.37 | 8.1 | 3.0 |
| Compression, merges and scrubbing | 40 | 0.09 | | |

The device counted 1.23 reads, 0.54 writes and 8.8 KB written over the whole run, for 1.06 fetched pages. The targets are 1.6 operations and 4 KB. The table omits the kernel's io_uring workers, which submit some of the page threads' writes.

A profile of a smaller cell at 9,000 requests a second is flat. Waking threads takes about a fifth of the role, and no function of celldb more than 1.3%. A fetch passes from the event loop to the page thread, the disk, and back through both, so the next step is a page thread that owns the sockets of fetches.

Polls of the page service used to visit every group five times, and ticks planned every group's merges. They now do so only after a change. By itself, with `--rate 13333 --pages 220000 --warm-up-seconds 5 --seconds 12`, that took the page path from 111, 123 and 125 µs per request to 107, 127 and 101 in alternating runs. The ranges overlap, so no gain is shown.

## Reads per fetch

The page benchmark with 1.7 GiB of pages at 8,000 requests a second, one run per column. Four ran at a time on one machine, so only the counts mean something. Those marked * were overloaded, and refused or fell short of some requests.

| Memory per replica, as a share of its pages | 0.11% | 0.23% | 0.46% | 0.92% |
|---|---|---|---|---|
| Reads per page, all replicas serving, after 40 s | 2.40* | 1.61* | 1.20* | 1.00 |

| Seconds without a fetch, at 0.46% | 15 | 30 | 45 | 60 |
|---|---|---|---|---|
| Reads per page in the first 2 s after a switch to that replica | 1.17* | 1.29 | 1.45 | 1.59 |

The second table came from a temporary option of the benchmark. Its count was still rising. Counting patches should bound it at 1.8 plus index misses, which these runs were too short to show.

## Pacing

A latency baseline that follows all samples would drift up with the load that it should limit. One window in 16 therefore runs at the lowest rate, and only such windows set the baseline. With `--rate 8000 --pages 220000 --warm-up-seconds 8 --sources 2 --copy`, the benchmark's emptied replica copied 0.93 GB within 5 s, the ramp from 200 MiB/s included, while every request was served. That was one run on a busy machine, so it says nothing about p99.
