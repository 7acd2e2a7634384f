# A stalled node was replaced before it reported the cause

**Found by** CI, at a load average over 100: `quarantines_database_that_stalls_the_event_loop` failed with `57P03`, "the database has no reachable owner", for a neighbour of the faulty database.

**Symptom.** With eight copies of the test on four cores, 15 of 16 runs failed. All three compute nodes were in the endless loop. Each took the group over about 4 s after its predecessor, whose report came seconds later.

**Cause.** A node fell silent after a stall of 3 s, but reported the request only once that had used 0.25 s of CPU. With less than 8% of a core, the silence came first. The third owner thus ran the request before the database was quarantined.

**Fix.** The node keeps sending heartbeats while one unreported request has the thread and the thread's CPU time still grows, for at most 8 s. A blocked thread still falls silent after 3 s. The cost is a later failover from an endless request on a host that is short of CPU.

**Failed attempts.** A limit of 30 s let a starved owner keep its groups for 18.5 s during a large commit, as the independent tester of recent fixes (a model) showed. With 8 s, a request that gets under 3% of a core can still stall a third node. Waiting only if the request's average rate would reach 0.25 s within 20 s still lost the third node in 2 of 8 runs, at about 1% of a core. Counting the wait for a core as CPU time was rejected, because it would attribute a host's overload to any request.

**Test.** `reports_request_with_small_cpu_share_before_the_node_falls_silent` in `crates/compute/src/watchdog/stall.rs`.

## Preemption during the stall

**Symptom.** After one report, all gateways were paused for 0.3 s, and the faulty request followed 0.6 s later. The third node took the group over 0.8 s before the second one's report, and stalled too, in 4 of 4 runs.

**Cause.** A gap in the gateways' heartbeats makes an owner claim its groups as `Slow` for a second. A stalled event loop cannot update that claim, and a well-connected node preempts a slow owner after 1.5 s.

**Fix.** Once a request has computed for 0.3 s without yielding, and during any report, the heartbeat thread claims the served groups as `Timely`. The same procedure then kept the third node in 8 of 8 runs.

**Test.** `served_group_cannot_be_preempted_while_a_report_is_pending` in `crates/compute/src/heartbeat.rs`.

## Limit

A node whose heartbeats are lost for the failure timeout during its stall is still replaced before its report.

The [late takeover of a starved owner](bug-starved-owner-keeps-groups.md) was suspected to come from these fixes, but is older.
