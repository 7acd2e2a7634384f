# Keep the log, or copy the pages

## Problem

A log prefix may be dropped only when its pages are durable in three zones or on four replicas. Without a zone neither holds. The first design therefore had both members of each surviving zone keep pages as soon as a log reached a quarter of its limit, whatever the size of the pages. Its test stored one row of 256 KiB.

A scale model with disks 60% full showed the result. The copies filled the disks, the page threads waited for space, and reads hung. The cell stayed down after the zone had returned: the thread that removes the extra copies is the one that waited. In the same model, replacing one disk with all zones up refused writes, because the limit of 16 GiB had no relation to the time that a copy takes.

## Options

These figures are calculated for the pool that `celldb plan` gives 20 TB and 40,000 requests/s: 1.54 TB of pages and 3.2 MB/s of log per node.

| Option | Extra disk per node | After the loss of one more node (P1) | Other cost |
|---|---|---|---|
| Truncate at two page copies | None | Recent writes have one copy, and a single damaged page loses them | |
| Always make second copies | 1.54 TB, and 94 GB of log during the copy | Three copies, once the 8 hours of copying are over | Every page is read and written while the cell has the least capacity |
| **Keep the log for 24 hours** | 276 GB | Writes of the outage have three copies. Older pages have one, until the repair ends | The outage has a maximum length |

Keeping the log takes less space for any outage below 5.6 days, and it starts no work during the failure. It meets P1 with nothing to spare for older pages, but so do second copies in their first 8 hours. So the plan provisions the log. Second copies remain for the cases where they cost the plan nothing: a disk with room to spare, or pages that are smaller than the log.

## Second copies: per group or per node

The first draft copied as many groups as fitted beside the planned log. Sizing the scale model showed the mistake before it ran. With three nodes per zone, those copies took exactly the space that the repair needs after one more node is lost. Now a node copies all of its groups or none, and uses at most half of the spare space. That also needs no record of copies that are planned but have not started. The cost: one small, busy group beside large ones gets no second copy, although that would be cheap.

A copy that restores redundancy cannot be left to the planner, because a group without a quorum must get its new member in any case. The node itself reserves the space or defers the copy. Without the reservation, the log could take the space of the very copy that its truncation waits for.

## Past the plan

Only the last option was built.

| Option | Assessment |
|---|---|
| Refuse all writes at the limit | One tenant at the default 256 MiB/s uses a day's space in 17 minutes, and stops every payment |
| Divide a node's budget among its databases | Exact, but a node's databases have many owners, which would have to exchange their rates |
| Limit the rate to the remaining space per minute | At full size, that tenant is not slowed until 16 GB are left |
| **One limit for each database: the remaining space per six hours** | Needs only the heartbeats. It falls as the space does, so it reaches writers in the order of their rates |

## Result

One run of each of the two scale models from the problem, with writes of 16 KB. Their log limits, 32 and 16 MiB, are far below the plan, so both end up past it.

| Fault | Result |
|---|---|
| Disks 60% full, a zone frozen for 55 s | No copy starts. After 9 s, each of the six writers is slowed to about one commit per second. Uncached reads succeed. The first sample, 10 s after the zone's return, shows a healthy cell at the full rate |
| A disk with 979 MiB of pages is replaced | The writers are slowed for a part of the copy |
| The same cell on a large disk, a zone frozen for 55 s | The writers are slowed until the second copies are complete, and have their full rate by 28 s |

No write was refused.

## A long log in a healthy cell

Loading 5 GB of payments let the logs grow to about 40 GB. By the code, two triggers of checkpoints failed together. The interval of 20 s was counted in ticks of the page thread, which gets none while it has a backlog, and each of which carries up to 4 MiB of records. The trigger by size was a 16th of the log limit, which the planned outage had raised to hundreds of GB.

## The rate of backfill

Backfill had a fixed 100 MB/s. With records of 2.6 KB that is 38,000 scattered reads a second, so the cost is now counted in operations. The rate follows foreground latency, which a node estimates from the operations in progress at each tick; that needs no clock, so the simulator runs the same code. Latency alone could starve the catch-up at peak. The floor of three times the write rate bounds it to a third of the outage, and the pages, which must also apply the new records, to half. These are calculations; the effect on p99 was not measured here.

## Not solved

- A returning node that still copies pages fetches records past its own limit: 34 MiB at a limit of 16 MiB in the last run above.
- Within the plan nobody is slowed, so a load in small commits can use three quarters of the space during an outage. `DiskFullWithinHours` reports that. [Large ones stop earlier](bug-load-uses-space-of-outage.md).
- The log rate above assumes 520 bytes per request. Cold payments log 3.7 KB each, so the plan uses 800. That holds only for the payment workload.

`crates/celldb/tests/operations/long_outage.rs` has the scale model. Its pages are one to two times the log limit instead of three times, because the log's fixed overhead does not scale down.
