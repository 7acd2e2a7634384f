# Moving groups away from a slow zone

## Problem

An owner claims a group while its quorum rounds complete at all. Rounds are pipelined, so one completes every 100 ms however long each takes. With 100-400 ms between its zone and the others, an owner therefore kept its groups, and every request to a third of the databases paid that round trip, although the other two zones could have served them at normal latency.

The rule that moves these groups must move nothing when the cell is overloaded, because a takeover adds cold caches to the overload.

## Options

Only the last was built; the others were rejected by reasoning.

| Signal | Why not |
|---|---|
| A limit on the duration of a quorum round | It includes the owner's own queue and the log nodes' disks, so it fires everywhere in an overload. |
| Round duration relative to other owners | It still includes the owner's queue. The busiest node would pass its hot group on, and make the next node the busiest. |
| The owner's heartbeat thread measures round trips | A node that is paused most of the time sends only while it runs, and then sees fast replies. |
| **Log nodes probe every peer, and compare peers with each other** | |

A log node's own delay affects all its samples alike, and a compute node answers from its heartbeat thread, so no request queue is in the comparison. The log nodes of the slow zone see two thirds of their peers as late; that raises their median, so they accuse nobody. With one zone dark and another slow, at most half of the votes agree and nothing moves, which is right because every quorum then needs the slow zone.

## Details that matter

- A slow node's view of a vacancy is a round trip old, so it could take back a group that it has just handed off. It waits 2 s longer than others.
- An ordinary handoff waits up to 100 ms for a moment without transactions. At a 400 ms round trip there is none, so a slow node does not wait.
- The doubling pause between handoffs must apply to the node that hands groups *back*, and not to the one that was slow. Otherwise a zone that is slow repeatedly is stuck with its groups.

## Results

In the simulator (`crates/simulator/tests/scenarios/slow_nodes.rs`):

| Fault | Takeovers of the group |
|---|---|
| Round trip of 100, 200, 400 or 800 ms | One within 5 s, none in the next 30 s, and one back within 10 s of the end |
| Slow for 4 s of every 13 s, 12 times | It moves away in periods 1, 2, 3, 5 and 9, and is in a healthy zone at the end of all 12 |
| Up to 200 ms of jitter on every link, for 60 s | None |

With real processes at three times capacity, with and without a zone, there was no takeover.

Probes add 10 messages a second per pair of a log node and a peer. They do not touch the disk, so a disk that is slow but not stalled goes unnoticed; the write quorum hides two such disks per group.
