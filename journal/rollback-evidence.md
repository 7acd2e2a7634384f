# Stopping on missing or contradictory evidence

**Problem.** Four losses had been recorded as undetectable. An independent tester (a model) showed that the evidence existed and was ignored. All nine log nodes of a rolled-back cell logged the fork within 2 s, yet the cell served and was healthy, and `db delete` removed the current copy of a database that had left it. A cold start took an empty compute node for one that had nothing against the disks. The earlier argument was that a cell may wait for neither control nor the archive. That does not require ignoring what they say.

## Where a rollback stops the cell

| Option | Verdict |
|---|---|
| Old disks do not recover at all | Rejected. Without a map, control cannot see that two cells hold a name, and deletes the current copy |
| A flush proof that is ahead marks its disk as lost | Rejected. A node that ran on an empty directory by mistake would condemn its own disk. The proof counts like a compute node's counters instead |
| Each recovery judges its responders | Rejected. With all members present it ends before the first report of a compute node |
| The map records the rollback, and gateways refuse | Chosen. One state serves the archive, the counters and control, and survives restarts |

A log node whose counter is still below a witness's after its recovery reports that in its heartbeats, for 10 s. Its peers had forgotten the counter too, so an ordinary replaced disk does not qualify. A write quorum of such reports is a rollback.

Running processes only accept higher map versions, so they would never have seen the record. It therefore raises the version to the Unix time in milliseconds. A constant step would repeat after a second rollback to the same snapshots.

Only a finding within 10 s of the first takeover stops the cell. Otherwise a clone that shares the archive could stop production. Gateways get their first map after the comparison, or after 3 s. Withholding the votes of the replicas instead would have started repairs, and the comparison needs a takeover.

## A cold start without a zone

It needs a read quorum of members that vote, have a flush proof, or are known to a compute node. Two simpler rules fail:

- "Any member has a proof or votes": the nodes that were down for long have valid proofs, and resume voting after 5 s.
- "Any compute node has counters": an empty one gets them from the old disks' first heartbeats. It now starts an entry only once that node has recovered.

The first version lost the proof between the two phases of a recovery, because the announced incarnation no longer matched. The simulator test of the automatic case found that.

Always requiring an operator would also cover an old `disk-clocks` file, but ends the automatic start after a power loss.

## The override

Letting the recovery proceed is not enough. The absent zone returns with later epochs and placements, and the tester had seen both timelines win. A list of excluded nodes in the map comes too late, since heartbeats spread placements before any map is read. The override gives the running nodes a new incarnation. That refuses the other directories unchanged, and restarts every process that has cached the lost timeline. The cost is that an absent zone is copied again even if nothing was lost.

## Names and pages

- A name that two maps hold is refused, except at the end of a move. The LSN offsets had chosen between them, but a rollback also revives deleted namesakes.
- A restore refuses a database that has ended if a later history of a cell is not adopted, or if a cell has no archive. A random id per database would not help: the operator asks by name. An incarnation that left no history at all between two adopted ones looks like downtime.
- An upgrade from 0.1.0 copies the pages that nothing confirms, if two replicas have later ones. Refusing them would stop most nodes of every upgrade under load. One later copy is not enough, since that may be the clone's.

**Tests.** `rollbacks` and `restore::names` in the `operations` suite, `cold_starts` in the simulator, and `rejects_clone_whose_checkpoint_is_at_truncation`.

## Evidence that expired

Two rollbacks of a cell without an archive stayed healthy, because the compute nodes' counters had lost their meaning.

- The compute nodes started 15 s late. The old disks' counters had passed the stored values by then.
- The disks returned to the incarnation before an `accept-state`, whose counters the compute nodes had discarded. They now keep each incarnation's.

| Option for the first | Verdict |
|---|---|
| No counter advances until a compute node has reported | Rejected. The counters also protect the map's log, and the first compute node may be an empty one |
| Heartbeats and `disk-clocks` name the process that has published a value | Rejected. A log node would need the list of its earlier processes anyway, and every heartbeat grows |
| Each process continues from the Unix time | Rejected. One wrong clock would disable the check for as long as it was ahead |
| Each process skips a random range of up to 2^36 values, and stores its last 16 ranges | Chosen. A value of a lost history is then ahead or skipped, unless it hits the few values that the new history has used |

The compute node must answer with its old value before it merges the new one.

## A rollback under a running owner

The owner continued its epoch, and every replica skipped to its commit LSN. No peer could fill that hole, so no page replica applied another record, and connections timed out after `accept-state` and after every restart.

| Option | Verdict |
|---|---|
| A replica refuses a writer that does not know its incarnation | Rejected. A rolled-back replica announces the same numbers again |
| A cold start raises the promise | Rejected. The disks do not know how many takeovers followed their snapshots |
| The writer ends its epoch when its connections break | Rejected. It learns of that later than its appends arrive |
| The disk counters decide | Rejected. A compute node's report can follow its append, and the finding expires after 10 s |
| `accept-state` removes the records after a hole | Rejected. The owner would first acknowledge commits that are then removed |
| The first hole after a recovery needs a peer that has its last record | Chosen. It needs no new message, since `Recover` returns the peer's log |

The check delays a restarted replica by a round trip and up to one probe interval, and only while the writer commits without it. The refusal is not stored, and until a writer has continued its log the replica ignores generations that its map lacks. Otherwise a promise from the lost history could outrank every later owner.

**Tests.** `rollback_under_running_owner.py`, and three scenarios in `safety_rules`.
