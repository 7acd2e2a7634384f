# Exactly-once requests through a takeover

## Problem

A client that stays connected must get the true outcome of its request. A request is not one statement. It may be a pipeline with several Syncs, a Query with several commits, a result of a gigabyte, or a `COPY` that spans many packets, and the owner may die anywhere in it.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| The session runs on the gateway, which sends statements | The gateway must parse SQL and know types. A pipelined payment needs a batch protocol that repeats PostgreSQL's. |
| A request ends at the first Sync, and a receipt holds its whole response | tokio-postgres sends a Sync per statement, so its pipelined payment would take six hops. `BEGIN; ...; COMMIT; INSERT ...` commits before its response exists, and a large `RETURNING` does not fit. Both would end in 08007. |
| Every reply carries a resume position, and a receipt is the next reply | Chosen. Partial results, several commits and `COPY` are one case. |

The price is one extra round trip before a commit whose pending output exceeds 4 KiB. That output leaves first, so the server can no longer hide a conflict in such a transaction by running it again. That showed 40001 to a single statement with a modest `RETURNING` list, so the bound was later raised to 64 KiB, the size at which a reply leaves anyway.

## Fencing a delayed original

The first idea was an attempt number per session. It fails once the session has closed: the owner forgets the number, and the delayed original, which carries the whole session state, starts the session again. Tombstones for sessions would need an expiry, which is a clock. A generation per link needs one entry per gateway process. Its cost is that a change of path aborts the link's open transactions, so the return from a relay waits for 5 s of good probes.

Link messages are numbered because a relay can lose one without either end seeing a closed connection.

## What the tests found

- Simulation: a receipt look-up that met the end of its epoch gave 08007, although the next owner could answer. It now detaches.
- The first fault mix was too weak. Removing the epoch check went unnoticed until seed 870, and removing the link fence until seed 54. Both need the delayed request to be the one that attaches its session. With a fault that arranges this, they fail at seeds 3 and 7, and only that mix exposed the look-up bug.
- Review: one 20 MB value on a 10 MB/s link blocks pings for longer than the failure timeout. The link would close and the retry would close it again, without end. Large values now travel in fragments.
- Review: a retry carries a statement that crashes its owner to every compute node in turn. Quarantining the database was rejected, because a hot, innocent database has requests in flight at every crash. The limit is per request instead. An application that retries the resulting 40001 can still crash further nodes.
- Random message sequences against PostgreSQL 18: 105 of 2,000 differed at first. Some were fixed, and three kinds were taken out of the generator: the modes of a chain after a failure, which error an unnamed portal gives after a Query, and whether a duplicate key or a later CopyFail is reported. So was changing the isolation level after a utility statement. Now 2 of 10,000 differ: executing a failed `ROLLBACK TO` portal again is 25P02 here and 55000 there.

## A held request ends its connection

After 30 s without an owner, the gateway could answer with an ordinary error. But it does not know whether the refused message was a `BEGIN`. The statements pipelined behind it would then commit one by one. So the error is FATAL. For the same reason overload is refused on the compute node, where `BEGIN` succeeds and the first real statement fails the block.
