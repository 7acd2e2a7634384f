# Moves between cells

A move must pause writes for under a second, survive the death of control or of either side at any step, and keep old URLs working. [The manual](../docs/moves.md) has the steps. The options that were not chosen were rejected by reasoning, and not built.

## What decides

Logs and epochs are per group, so an epoch cannot fence one database.

| Option | Why not |
|---|---|
| A flag in the source's map | A new owner may have a stale map, and would serve the database. |
| A flag in the database's header, with its pages deleted later | After the deletion, an owner with a stale map opens an *empty* database and acknowledges writes to it. |
| **One commit that replaces all pages by a `MovedTo` page** | Chosen. Every owner reads the first page when it opens a database. |

That commit also frees the disk: after moving 196 MiB, the source's page files took 1.7 MB and the destination's 590 MB. Log nodes recognize the page itself. Treating any smaller page count as a truncation looked simpler, but a replica that has copied a newer layout replays older commits with smaller counts.

## Who copies

Control holds every cell's secret and could relay the pages. The pause would then include two hops, and its death after `MovedTo` would leave the database closed in both cells. The source's owner dials the destination instead. That is the only reason, with forwarding, for which a node connects to another cell.

It finds changed pages by decoding the commits that it appends, and reads pages from the log nodes, so the engine is not involved and its cache is not displaced. Shipping the deltas would send fewer bytes, but they apply only to the exact previous version of a page, whose trailer names the source's database and LSN.

Two holes appeared on paper, both with an owner that pauses and resumes:

- Its delayed pages could overwrite the copy of its successor. Each attempt therefore gets a new database identifier in the destination. The price is that a takeover starts the copy again.
- It could abort a move that its successor had decided, after which control would discard the only copy. An owner therefore claims the move in the map first, and only the latest claim may abort.

## Sessions

| Option | Result |
|---|---|
| Close the connections | A pooled connection fails at its next statement, and a commit in flight is in doubt. |
| The old gateway talks to the new cell's compute nodes | Bypasses that cell's connection limits, and needs links from every gateway to every cell. |
| **Hand the session to a gateway of the new cell, then relay bytes** | Chosen. To the new owner it is a takeover, so no new resolution logic exists. New connections take the same path. |

The handover has two phases. With one, a session that timed out at one gateway and was offered to another could run its request twice.

Receipts hold LSNs, and the two logs' LSNs are unrelated. A receipt with a high LSN of the source would raise the eviction watermark above every LSN of the destination, and later takeovers would answer `08007`. Each database therefore has an LSN offset, which grows with each move.

## The neighbours

- The first version held the whole group while the database's transactions finished, as a handoff does. The hold now covers one database.
- A gateway that is told "detached" stops using the group's route until the next heartbeat. For a moving database it now delays only that session, and does not charge the shared retry budget.
- The log nodes' position that a fetch must wait for was per group, so a neighbour's page miss waited until the replicas had applied the newest imported pages. It is now per database.

## Wrong guesses

- The importer of restores sent a batch again only in a later epoch, so that no delayed copy could overwrite later pages. One lost reply from a healthy owner then failed the whole copy. Batches now have sequence numbers, and are sent again freely.
- The first cutover closed the database after 100 ms whether or not a transaction was open. It now postpones itself five times first, which adds up to 5 s to a move.
- The offer of a session contained its request, and had a timeout of 1 s, which a request of 64 MiB need not meet. The request now follows the acceptance, and is itself the second phase.

## Result

With 32 busy writers, the slowest write of a move took at most 88 ms at 16 MiB and 267 ms at 1 GiB ([the table](../docs/moves.md#measured-pause)). At 1 GiB the commit rate fell to between a quarter and a half. One batch of 1 MiB is in flight at a time, and writers that outrun it are throttled. More batches in flight might shorten that, at the neighbours' expense; it was not tried.
