# Telling a slow page replica from a busy one

## Problem

A page disk that wrote 200-250 KB/s answered every probe, so its node counted as healthy. It [delayed payments](bug-slow-page-disk-delays-payments.md) and [kept the logs from being truncated](bug-slow-page-disk-fills-logs.md). A rule against that must not fire when every disk is slow, when a replica catches up, or when a zone is down.

## Which replica has failed

The rejected options were compared on paper.

| Option | Verdict |
|---|---|
| It alone reports a high [page lag](page-lag.md) | Rejected. Loads keep the pace of the slowest replica, so that is the normal state of any load |
| Its lag is critical | Rejected. The write buffers absorb many MiB before any debt shows, while the checkpoint already stands still |
| Its disk writes less than some rate | Rejected. No rate suits every disk, and it misses a stuck merge or copy |
| Its checkpoint is an interval behind its peers' | Rejected. Disks that are all slow differ too, and the slowest of them would be replaced again and again |
| **Its checkpoint is overdue, and those of both other zones have been timely for a minute** | Chosen. It measures the harm, whatever the cause |

A checkpoint is overdue after 60 s, or after 10 s and a quarter of the log's limit. It is late at half of those. The node decides by itself, from one bit in its peers' heartbeats, and then uses the path of a stalled page service. Peers of an earlier release send no such bit, so nothing changes beside them.

- **Catch-up.** A node that has applied more than it has received since the oldest waiting record, or copies 1 MiB/s, is not overdue. Replacing it would only start the copy again.
- **A slow zone.** A slow disk looks healthy once it has lost its groups, and would get them back from its successor. So a node that was due for replacement takes no pages from another slow one for an hour.
- **A zone is down.** The node is named in `status`, but keeps its replicas.

Loads no longer wait for such a replica. They get the budget of an outage instead, as if it were down.

With real processes, a log limit of 128 MiB and 60 rows of 8 KB a second, a disk of 150 KB/s was named after 70 s, and the cell was healthy within 13 s of its recovery. With all nine disks at 150-350 KB/s, nothing was replaced in 100 s, although `replace_delay_ms` was 3 s. With a zone down, that one disk was replaced after 56 s, before this rule could apply. The likely cause is the older rule for stalled jobs, which ignores the other zones.

The problem was first hidden while the node also counted as stalled. Short stalls then restarted its delay of 3 s, and the cell looked healthy in between.

## Leaving a slow replica's reads

An owner left its zone's replica only for silence, or for a queue of 24 pages. A tenant with few clients builds no such queue, and the limit of silence grows with the slow replica's own latency. Attempts that a second replica overtook were not measured at all.

An [earlier rule](disk-time.md#rules-for-the-choice-of-replica-and-for-background-work) diverted fetches from 5 ms and a factor of three, and added reads in a saturated cell, where fetches take 11-18 ms. This one needs 30 ms and a factor of six. It redirects fetches and repeats none. While any replica takes 30 ms, each of the others gets at least one fetch a second.

One client looked rows up for 8 s while each read of its zone's replica took 40 ms. It completed 7,818 look-ups, against 6,898 without the fault. The previous build, which was better optimized, completed 219 against 10,546. That is one run each.

In the unit tests, a replica with 200 ms gets at most 20 of 1,000 sequential fetches instead of all. With 50 ms against 20 ms elsewhere, over 900 stay in the zone. The first version ranked the slow replica last whenever another was due for a probe. The third replica was then never chosen and stayed due, and 951 of those fetches left the zone.

**Not measured:** a full cold cell, on one machine or on many. The replicas that took 10-22 ms on [starved machines](time-breakdown.md#what-stands-in-the-way) are below the threshold.
