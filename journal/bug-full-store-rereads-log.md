# While the store refused writes, archivers read the log again and again

**Found** in [runs on separate machines](time-breakdown.md), when the S3 server's disk filled: log nodes used a quarter more CPU and half as many device reads again.

**Cause.** Such a store still passes the check of the location. All six members of every group then started a writer every 1-2 s, and each read up to 32 MiB of log before its first write failed.

**Fix.** After a failure of the store, a node's writers begin with a small object, and read the log only once one was accepted. A backoff was not chosen, because it would delay the recovery.

| 16 groups at 1,000 requests/s, one run each on a busy machine | Before, release build | After, test build |
|---|---|---|
| Device reads of all log nodes in 15 s: normally, with a full directory | 58, 3,318 MB | 62, 61 MB |
| Their CPU time | 8.0, 14.7 s | 8.4, 9.5 s |
| Until the archive had caught up with an outage of 55 s | 5.9 s | 5.5 s |

**Limit.** A store that accepts small objects and refuses large ones still causes the reads.

**A regression.** The writer first waited for the deletion of the small object. An independent tester (a model) made deletions hang, and the first backup after an outage came 31 s late. That deletion now runs in the background. By reading, each round still waits for the deletion of old heads, as it did before.

**Tests.** `reads_log_once_per_node_while_store_refuses_writes` and `resumes_after_outage_while_deletion_of_probe_hangs`.
