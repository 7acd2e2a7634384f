# Repairing the cell map's replica set

## Problem

The map had nine fixed replicas. With a zone and one more log node gone, five remain, which can commit. But a restarted replica needs five *others*, so one restart with an intact disk stopped its groups until a new machine arrived.

## Options

| Option | Why not |
|---|---|
| Let five intact replicas recover by themselves | One of them may be an undetected rollback that had formed a quorum with the four absent ones. |
| Keep nine members, and require two of the five survivors in each quorum | Restarts work, but one more loss stops the map, and with it every repair. |
| Move the map to the five survivors with the repair of other groups | Three of five can be one zone. The map is also closed during a repair, so it cannot record the repair's end, and a recovery in between needs quorums of both sets. |
| **Remove and add one member per generation** | Chosen |

Majorities of sets that differ by one member overlap, so the first takeover of a generation fences the previous one and finds its commits. Two removals leave seven members, of which five are up: four peers suffice for a restart, every quorum spans two zones, and one more node may fail.

## What the stale placement requires

Other groups read their placement from the map, by quorum, before they recover. The map cannot. Each log node stores the newest placement that it knows, and an empty disk starts from the configured one. So:

- A recovery ignores peers that know a later generation.
- A replica votes only in a generation whose placement it has stored. Otherwise it could refuse the old generation without being able to name the new one.
- A new member recovers before it votes, since it may have been a member before it lost its disk.
- A recovery needs a majority. The first guess was that eight members solve the problem alone, because their read quorum is four. But a record on five of nine, one removed and one emptied, is on three of the other seven, and four peers can miss it.

## Removing the wrong member

A removed member counts against the fault budget until it is back, so removal is late and rare: only when no voter could be spared, and only if no node of a majority has heard the member for 1 s. An owner of the map with bad links could otherwise remove the healthy nodes.

The first version also planned removals while the map had no majority. They committed once the absent nodes were back, and left the map stuck at the next zone loss, in 2 of 1,500 seeds. A node that looked healthy but could not recover was removed and added every 2.3 s, so additions back off.

Random removals then showed a cold start that waited for a sixth responder, beside a removed member that was running. An empty machine in its slot had been enough before, so such a node was counted like one. That [lost writes](bug-cold-start-counts-removed-member.md), and was removed.

## The grace period of a cold start

A restart of all five survivors took 11.7 s on separate machines. Five of those seconds were the wait for members that might only be slower to start, although they had been gone for minutes. Each log node now stores the nodes that it has not heard for 5 s, and those are not waited for again.

That list can itself come from a rolled-back disk, which is the case that the wait exists for. So it counts only when all the other log nodes are heard, are a majority, and list the node too. The quorums of a recovery have not changed.

## What remains

A reboot before the map's repair still waits for a sixth log node. That window was 3 s and is now under 2 s. Closing it is the first option above, and is not safe: the four silent nodes may be running, and may have committed with the restarted node a moment before its disk lost that write. The disk counters do not show so small a rollback. Such a restart is a second unrepaired loss beside the zone, and the cell stops instead of guessing. A process that restarts without a reboot [can prove](bug-restarts-wait-for-new-machine.md) that its disk is current.

A restart also waits while the four faulty nodes are heard by some survivor, and therefore not removed, but do not answer the restarted one.
