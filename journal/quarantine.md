# Finding the database that crashes its owners

## Problem

A gateway already refused to run a request a third time after two of its owners had failed. That protects nothing against a client that reconnects and sends the statement again: each attempt takes another compute node, and nothing restarts them on a fixed pool's worst day.

The hard part is attribution. A node has hundreds of databases with requests in flight when it dies, and the busiest tenant is among them every time.

## Options

Only the last was built; the others were rejected by reasoning.

| Evidence | Why not |
|---|---|
| Gateways count the owner failures that each database had a request in | Two zone losses or two plain kills would quarantine every busy database of a group. |
| After a failure, reopen the group's databases one at a time | It lengthens every failover, including the zone loss that matters most. |
| The node writes the running database to its disk, and reports after its restart | Nothing may restart it, and a kill finds some unrelated database running. |
| **The failing process reports the running database to the cell map** | |

The event loop stores the running database and a counter in two atomics at each poll of a request. A watchdog thread reads them every 50 ms.

## Details that matter

- A crashed thread waits in its signal handler until the report has committed and the other nodes have the map. Otherwise the closed sockets start a takeover within milliseconds, and the third owner runs the statement before it learns of the quarantine.
- That wait was first limited to 2 s for the commit and 0.3 s for the delivery, to keep the neighbours' pause short while a zone is dark. At a load average of 130 the test then lost its third node once, most likely to one of those limits. They are now 5 s and 2 s, and the node keeps sending heartbeats while it reports, so that a stall starts no takeover first either.
- The test still lost its third node with four regions on two cores, and the logs gave the cause. With `RUST_BACKTRACE` set, the panic hook resolved the backtrace before it aborted, which took longer than the stall timeout there. The second node fell silent with nothing to report yet: the third took the group over 1.7 s before the report began. The hook now starts the report first and prints afterwards.
- It lost its third node again with a leak, on two cores at a load average of 200. The heartbeat thread and the watchdog each counted 3 s in their own ticks, of 100 ms and 50 ms. With both delayed by 200 ms per tick, the node fell silent in half the time that the report needed: the third node took over 2.3 s before the second one's report began. The watchdog now decides both, the report first.
- A third loss had nothing to do with load. When the first node failed within a second of all three nodes' start, the other two were still waiting for predecessors that might be starting. That wait ended for both at once, they took over 34 ms apart, and both ran the request. Their delays now count from the end of that second.
- A leak that takes more than 3 s is a stall as well. The later report of memory exhaustion replaces that cause, and never the other way round.
- One report is not enough, because any bug strikes while some database runs. Three are too many, because the smallest cell has three compute nodes.
- A stall must have used CPU. A thread that is stopped, swapped out or waiting for a disk is also inside some request. [A deadlock](bug-deadlocked-node-names-no-database.md) is the exception.
- The kernel's out-of-memory kill looks like any other kill, so the report comes before it. Growth of the resident size counts for the database that runs at the sample, without the page cache. Scaling all counts down in proportion when memory shrinks would make each count converge on the database's share of the CPU, and so point at the busiest tenant; a decrease therefore counts in full for everybody.
- The first version reported at 90% of the memory and did nothing else. A large but legal load on a host that something else had filled could then be quarantined without any node failing. The node now cancels the database's statements first, and reports only growth that continues.
- Counting in the allocator would be exact for allocations, but a page is often freed while another database runs, and every allocation would pay.
- A quarantined database stays open on its owner, which only refuses new sessions. Closing it would need a fetch floor for a reopening in the same epoch.

## Test

`crates/celldb/tests/operations/quarantine.rs` runs a cell with three compute nodes and control stopped. With a panic, a stack overflow, an endless loop or a leak in one database, exactly two nodes fail, and a session of a neighbour in the same group continues on the third. `SIGABRT` twice, `SIGKILL` and `SIGSTOP` to the owners of an endless scan record nothing. The faults exist only in debug builds, and need a file in the node's data directory.
