# A stalled reader of standard error stopped the failover

**Found by** the independent tester of assumptions (a model).

**Symptom.** With full pipes on the compute nodes' standard error, the next takeover never ended.

**Cause.** Each thread wrote its own log lines, so the first line of a takeover blocked the event loop. The panic hook and the last error wrote in the same way, so a failed node could not even exit.

**Fix.** All three pass through the lossy queue of `tracing-appender`. Before an exit, a restart or an abort, the node waits up to 1 s for the queue.

**Rejected.** The library's guard flushes only once, and a crash logs again after its panic. With a full queue it also prints to standard output, which under systemd is the same stalled socket. The node counts written lines instead.

**Cost.** Beyond 8,192 queued lines, lines are dropped and counted. A signal loses the lines that are still queued. The runtime's own messages about a stack overflow or a failed allocation still write directly; the compute watchdog then makes the node fall silent.

**Test.** `nodes_take_over_and_exit_while_log_reader_is_stalled` in `crates/celldb/tests/operations/processes.rs`.
