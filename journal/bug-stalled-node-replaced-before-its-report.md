# A stalled node was replaced before it reported the cause

**Found by** CI, at a load average over 100: `quarantines_database_that_stalls_the_event_loop` failed with `57P03`, "the database has no reachable owner", for a neighbour of the faulty database.

**Symptom.** With eight copies of the test on four cores, 15 of 16 runs failed. All three compute nodes were in the endless loop. Each took the group over about 4 s after its predecessor, whose report came seconds later.

**Cause.** A node fell silent after a stall of 3 s, but reported the request only once that had used 0.25 s of CPU. With less than 8% of a core, the silence came first. The third owner thus ran the request before the database was quarantined.

**Fix.** The node keeps sending heartbeats while one unreported request has the thread and the thread's CPU time still grows, for at most 30 s. A blocked thread still falls silent after 3 s. The cost is a later failover from an endless request on a host that is short of CPU.

**Failed attempts.** Waiting only if the request's average rate would reach 0.25 s within 20 s still lost the third node in 2 of 8 runs, at about 1% of a core. Counting the wait for a core as CPU time was rejected, because it would attribute a host's overload to any request.

**Test.** `reports_request_with_small_cpu_share_before_the_node_falls_silent` in `crates/compute/src/watchdog/stall.rs`.
