# A log node whose page disk hung was never replaced

**Found by** the independent tester of histories (a model).

**Symptom.** The page thread of one replica was stopped, or its job threads. No member of its groups truncated its log, and writes ended with 53100, while `celldb status` said healthy.

**Cause.** A node's health covered only the flushes of its log and the space for its pages.

**Fix.** A page thread that has finished no tick for 5 s, or has a job that old, is stalled. The node reports the problem `pages_stalled`, and is replaced after `replace_delay_ms`, like one without space for pages. It keeps voting.

**Tests.** `reports_stall_while_disk_hangs` and `reports_oldest_job_while_later_ones_finish` in `celldb-log-node`, and `replica_with_stalled_pages_is_replaced_after_the_replace_delay` in the simulator.
