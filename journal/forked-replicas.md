# What a replica does with commits that its group has lost

## Problem

Within the fault budget, every later history contains each committed record, so no code handled the opposite. Past it, after a restore from snapshots, a replica can be ahead of the log that its group continues. It then acknowledged new records without storing them. Its pages had valid checksums, so scrubbing found nothing.

## Evidence of a fork

| What is ahead | Proof | Checked |
|---|---|---|
| The log | The adopted history has another epoch at the replica's commit LSN | At the end of a recovery, before a writer's history is adopted, and before records are sent to a peer |
| Only the pages, whose volume has a later snapshot | The pages that the process has loaded are past the end of the recovered log | At the end of a recovery |

The second uses the LSN at the time of loading. The current one would be wrong, because a running page copy can legitimately be ahead of the replies of a recovery.

A history that starts after the replica's commit LSN proves nothing, so it [keeps 64 earlier epochs](bug-fork-precedes-truncation.md). `accept-state` avoids that case by excluding absent nodes.

## Options

| Option | Outcome |
|---|---|
| Discard at once | Rejected. If the forked replica has the highest epoch, the other five would discard their data in its favour |
| Stop for ever, and let a repair replace the replica | Rejected. A cell without a spare would stay degraded, and the repair deletes the data too |
| Stop, and discard once a recovery quorum votes and a peer has current pages | Built first. In its test, a late node deleted the only copy of 58 acknowledged commits within 0.2 s, and no alert fired |
| **The same, but report a rollback and wait for `accept-state`** | Chosen. If most members are forked, the group stops and nothing is deleted |

The pages are removed before the log, which holds the only durable evidence.

`select_log` first took the log that excluded the fewest others. An empty log excludes none and would have won. It now leaves the highest log only if that excludes more than half of all logs. That happens when a cell was started on snapshots by mistake, and one zone keeps them.

## The longest log may be useless

The first simulator test gave the latest snapshot to a tail replica, and the group never answered: that replica had truncated the records between the others' pages and its own log. Refusing such a state would make `accept-state` useless for snapshots that are minutes apart, because each node is the latest tail replica of some group. So the replies of a recovery carry an inventory of records and pages. An accepted recovery ignores the logs that end past what any pages can reach, and their replicas count as forked. `override_continues_from_longest_log_that_pages_connect_to` shows it.

## Making an acceptance wait

Waiting only after `AcceptDisks` is not enough: the ordinary rule for a cold start can end a recovery with four of six members before that message arrives. Waiting whenever the identity has a `last_change` would stop every later cold start without a zone. So a file marks the time in between. A key in the log store would have made the previous release fail to open it.
