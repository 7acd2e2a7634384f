# Voting after a restart, and changing a replica set

## Problem

A log node may come back with an empty disk, or with an old copy whose checksums are all valid. If it voted at once it could deny a record that it had acknowledged, or break a promise. Catching up from peers is not enough by itself: a replica can acknowledge record X, lose its disk, recover from three peers that do not have X yet, and those three then acknowledge X. The writer counts four, and X is on three disks.

## Options for voiding the lost vote

1. **Fence the writer at every recovery.** Simple, but every restart of a log node would abort the open transactions of 43 groups. It also fails for a lost *promise*, whose epoch may be higher than any that the peers know.
2. **Random boot ids in every reply.** A writer sees that two replies disagree about a replica, but not which is newer. A delayed message from an old boot can then overwrite a peer's view.
3. **Boot numbers from the wall clock.** Safety would depend on clocks.
4. **Boot numbers from the cell map.** One phase for ordinary groups, but the map's own replicas would need a second mechanism.
5. **Incarnation numbers agreed with the peers,** in two phases: read the last, announce the next.

Option 5 was built. It adds about 18 bytes to each acknowledgement and one round trip to a restart. The number is a pair (generation, counter), since a counter alone can go backwards when the peers change.

Disk identifiers were planned for detecting old disks, and turned out to be unnecessary. An empty disk has no replica state and so never counts. One counter per node, raised past the peers' copies when it is found to be behind, also covers an old image of an earlier disk.

## Repair as a takeover

The starting design had a separate seal message and a compare-and-swap of (end epoch, end LSN). But a `Prepare` in a higher generation already seals a replica, and an append with a marker already copies a tail. So a repair is the ordinary writer with two different sets of replicas. The generation rises twice, at the start and at the end, so that the first owner afterwards outranks every abandoned attempt.

## What was wrong

The design was reasoned through on paper, and ran correctly with real processes at the first attempt. It still had two safety bugs, both in the repair:

- **The repair's writer announced commits,** like any writer. Two attempts in one generation each need only three promises, which need not overlap, so they can adopt different uncommitted tails. Both told replicas that theirs was committed, and the replicas diverged. The paper argument had considered only acknowledged writes, which both tails contain. The simulator found it. A repair now commits nothing.
- **A target member could recover from old members that were not sealed yet.** It had acknowledged the repair's copy, lost its disk, and its new incarnation never reached the repair's writer. The model check found it after 100,000 simulated runs had not. The second phase now counts only peers that know the recovering replica's generation.

The simulator also found three ways to stay unavailable: a new owner of the map did not publish a map that its predecessor had committed; a member enlisted while it was down counted as a lost disk in a cold start; and a replaced member would not supply records from its tail, although it could hold the only copy.

Promotion of tail replicas during a long outage was first paced at one group per second, like other voluntary changes. A test with a small log limit then refused writes for 38 s. A promotion interrupts nobody, so all groups now get theirs at once.

## One grace period, not two

A cold start with one zone absent took 11 s: 5 s of grace for the map, and another 5 s for the groups, whose recovery starts only once the map is read.

Counting the groups' grace from the start of the process is unsafe. A node that starts a minute before the others would accept the first four responders although all six are coming, and then tolerate one undetected rollback instead of three. The groups now skip the wait only for members that have never sent a heartbeat, once no other log node has appeared for 5 s. A zone that is between 5 and 10 s late is no longer waited for.

With real processes on a busy machine, the first query after such a start succeeded after 6.1 s, in one run. A zone that is heard even once keeps both waits: the first version of the simulator's test took 10.6 s, because heartbeats of the stopped zone were still in flight.
