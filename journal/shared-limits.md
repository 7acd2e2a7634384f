# Limits that databases share

## Problem

Memory had limits per session and per node, but few per database. A limit per session multiplies by 2,000 connections, and a limit per node lets one tenant refuse all others.

| Resource | Limit before | What one or two tenants could do |
|---|---|---|
| Unread replies on a gateway | 8 replies per session, of any size | 200 clients that did not read rows of 1 MB took a gateway to 1,760 MiB |
| Prepared statements | 16 MiB of text per session. Each also kept its plan | Exhaust a compute node |
| Open transactions | 8,192 per node, and half of that per database | Two tenants held all of them |
| Large values in SQLite, hash joins, cursors, requests on a gateway | One counter per node each | One tenant held all of it |
| Rows buffered by an aggregate or a write | 1 GiB per buffer | The watchdog cancels only a database that has over half of the memory, so two equal ones escaped it |

## Options

- **A fixed limit per database.** It is either too small for a large tenant that is alone, or so large that a few tenants reach the node's limit.
- **Equal shares among active databases.** A share shrinks when another database arrives, so memory would have to be taken back by aborting transactions.
- **A counting allocator** that charges the running database. It would miss nothing, but a reply is allocated in a statement and freed by the transport, and a page the other way round, so the counts drift. An owner tag on each block would cost every payment. Not built.
- **A dynamic threshold,** as in the shared buffers of switches: a database may grow to half of what the others leave. Nothing is taken back, and a database that is alone keeps its old limit. By itself it lets 14 greedy tenants use up 8,192 transactions, so the last eighth is reserved for databases that hold little. Chosen, as one crate for all pools.

## Details that mattered

- **Refuse on the compute node, not on the gateway.** A gateway can only discard a reply that has arrived, and it may report a commit, so that ends the connection with 08007. The owner knows what is unacknowledged, and can fail the statement before it sends the row. The gateway's own limit remains, because it serves many owners.
- **A plan is a cache.** The first design charged each statement's plan as session memory. Sessions share plans, so 2,000 connections with the same 100 statements would have been charged about 4 GB for a few megabytes. Plans now have their own pool, and exceeding it only makes statements use the plan cache.
- **Charges are rounded down to 64 KiB.** A database at its limit must still be able to send `ROLLBACK` or `DEALLOCATE`, and small statements then touch no shared counter.

## Result

Single runs, with the peak resident memory of the largest node:

| Load | Before | After |
|---|---|---|
| 20 clients that do not read rows of 1 MB | Gateway 222 MiB | 63 MiB |
| 200 such clients | Gateway 1,760 MiB | 262 MiB |

Not charged: the temporary memory of one call, the tree of a statement that is being compiled, a plan that only a portal keeps, row locks, and requests in the admission queue. Each has a limit per statement or per gateway, and the watchdog covers their sum.
