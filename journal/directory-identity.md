# Identity of data directories

## Problem

A log node opened whatever its `data_dir` held. Group numbers, database ids and LSNs start at the same values in every cell, and a page's checksum covers only those. With another cell's directory on one node, a tenant read another tenant's rows while `status` said healthy. A disk from before a rebuild lost acknowledged rows. Directories that were swapped for one cold start left the cell down after they were swapped back.

A file with the cell's name and the node's id catches most of that. It does not catch a rebuilt cell or a staging region, whose configuration can be identical. That takes a random number, and the log nodes must agree on it.

## Where the number comes from

The options were compared on paper; only the last was built.

| Option | Objection |
|---|---|
| A key in the configuration | A rebuild with the same file keeps it, and that is the case to catch |
| A hash of the cell's secret | The same, and secrets are rotated |
| `history_id` in the cell map | The map is read by recovering its log, in which the foreign disk has already voted |
| The lowest live founder draws it | Two nodes can each be the lowest that they see, so it needs Paxos, with durable promises, before the log is open |
| A function of fixed proposals | Chosen |

Each founder stores a random proposal before it shows it, and the incarnation is the XOR of all nine. A new cell already needed all nine. There is no leader and no round, a crash loses nothing, and the decision is a pure function (`admission.rs`).

An empty directory does not join a minority. Otherwise one disk that a rebuild overlooked would give its incarnation to the eight empty ones, and every other old disk would be accepted from then on. The price is that such a rebuild waits for the operator, but nobody can tell it from eight disks that failed to mount.

Safety rests on the handshake, which compares incarnations on every connection. The survey before the log is opened only keeps a refused directory unchanged, and decides which side stops.

## Directories without identity

Adopting any such directory would let a foreign one in for ever. Adopting only at the first start would refuse a zone that is upgraded a minute late, and requiring all nine would block an upgrade with one dead machine.

The old format holds enough randomness. Epochs contain their writer's 64-bit boot id, which only replicas of one incarnation share. The oldest epoch of the map's log serves as the proposal, and five equal proposals decide. The newest epoch would be a poor one, because stopping log nodes one at a time makes the map change owners. Segment salts are drawn per process, so they identify copies. Each adopted directory keeps both sets in its identity, as the evidence for nodes that come later.

In a large cell, a log node may share no writer with any founder, because an owner's groups share one or two replica sets. The relation is therefore transitive.

The first version looked only at the log. A test with the `pages/` of another region beside the right `log/` then read foreign rows after the upgrade. Page files have no random number of their own, so the password salts in their copy of the cell map stand in. That covers founders only. For the others, a checkpoint states that a page had one content from its LSN up to the checkpoint's, and replicas of one history cannot contradict each other on that. Each directory therefore publishes the LSNs and hashes of a sample of its pages.

The old format does not record the node's id. The replicas that have announced an incarnation in a group come closest, which catches a swap within a zone but not between nodes with the same groups.

## Processes that survive a rebuild

A compute node's pages and map are keyed by ids that the new cell uses again. Clearing each cache would miss the next one, so the process calls `exec` on itself. Exiting would do under systemd, but would leave a cell without a supervisor down after unmounted disks are mounted again.
