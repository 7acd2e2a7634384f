# A deadlocked compute node neither exited nor named a database

**Found by** an independent tester (a model), through [a yield inside a lock](bug-commit-yields-under-shared-borrow.md). 84ff84c6 has the bug too.

**Symptom.** One tenant's transactions put the event loop to sleep on a lock. The node fell silent, its groups failed over, and the next attempt blocked the next owner. All 15 compute nodes of a cell hung within 90 s, and nothing was quarantined.

**Cause.** The watchdog attributed a stall only to a request that had used 0.25 s of CPU, because a thread that is stopped or waits for a disk is also inside some request. A deadlock uses none. The node also kept feeding its service manager's watchdog.

**Fix.** A fault of the machine always leaves a thread that is stopped, runnable, or in a page fault or an I/O call. A deadlock leaves none. The watchdog therefore reads each thread's state and system call from procfs. The event loop is deadlocked if it is in a futex wait without a timeout, its CPU clock has not advanced, and five samples have found every other thread waiting on a futex, a socket or a timer. Its request is then reported as a stall, at the usual 3 s, and the process exits at 5 s. Only the watchdog's own samples count as time, and a thread that cannot be inspected counts as working.

| Option, rejected by reasoning | Why |
|---|---|
| Report any request that keeps the thread for long | It names a tenant for a slow disk |
| Test only the event loop's own state | The lock's holder may be swapped out or wait for a core |
| Accept each thread once it has been seen waiting | The lock can pass to such a thread without waking the event loop |
| Also report a runnable request with under 3% of a core | Its samples equal those of any request on a starved host. That [stays open](bug-stalled-node-replaced-before-its-report.md) |

**Result.** With the yield inside the lock restored, the tester's script lost two of 15 nodes. Both exited, the database was quarantined after the second, and a neighbour kept working. While `ptrace` held another thread of the node stopped, nothing was reported for 15 s; the report and the exit followed its release.

**Limits.** The report names the request that waits, which need not be the one that holds the lock. A worker that still computes postpones the report, so a further node can take the group first.

**Cost.** One more read of procfs in each sample without progress.

**Tests.** `quarantines_database_that_deadlocks_the_event_loop`, which failed without the fix, and the unit tests of `deadlock.rs` and `thread_state.rs` in `crates/compute/src/watchdog`.
