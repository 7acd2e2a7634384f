# A starved owner kept its groups

**Found by** the independent tester of late fixes (a model).

**Symptom.** An owner's event loop ran at nice 19 beside one to four busy processes, during a 50 MB commit. Another client of the group waited for up to 30.5 s. It is no regression: the second release, `4ea0cca`, took 7, 20, 24 and over 30 s in four runs.

**Cause.** Nothing detected an event loop that ticks at least every 3 s. Each tick resets the watchdog's stall duration. The owner's own timeouts count ticks, and missed ticks are skipped, so it kept claiming `Timely`. The log nodes' probes are answered by the heartbeat thread.

**Fix.** In each sample without progress, the watchdog reads whether the thread is runnable. If that holds in two thirds of the samples for 6.5 s, and the thread gets under about 3% of a core, the heartbeats claim at most `Slow` and report the node unhealthy. Another node preempts it 1.5 s later, which is no earlier than the limit for a crash report. A starved node preempts nobody. In eleven runs the client then waited 4.1 to 9.0 s. With all three compute nodes starved for 45 s, its longest wait was 1.7 s, against 1.2 s before.

**Rejected by reasoning.** Falling silent would leave no owner if every node is starved. Adding up the stalls regardless of the thread's state and CPU time would abort large transactions on a busy host or a slow scratch disk.

**Limits.** An owner with more than about 3% of a core keeps its groups, and a large commit blocks its group for proportionally longer. A node whose idle event loop keeps up gets its groups back, with the usual growing pauses. Detection needs procfs.

**Tests.** `detects_starvation_despite_progress_and_keeps_the_result` and its neighbours in `crates/compute/src/watchdog/starvation.rs`, in virtual time, and `starved_node_makes_no_timely_claim` in `crates/compute/src/heartbeat.rs`. No process test starves a thread.
