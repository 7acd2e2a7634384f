# One slow page disk filled the logs, and was never replaced

**Found by** an independent tester (a model) of replication.

**Symptom.** One page disk wrote 250 KB/s. All six logs reached three quarters of their limit, commits fell to one a second, and the cell was `healthy`.

**Cause.** Truncation needs a checkpoint in every zone. A page replica counted as failed only without space, or if one job took 5 s.

**Fix.** A replica whose checkpoints alone are overdue [counts as failed](slow-page-replicas.md), and reports `pages_slow`. In the same run it is replaced, no commit is refused, and the logs end at 8 of 64 MiB.

**Cost.** One byte per replica in the heartbeats of format version 8.

**Tests.** Three scenarios in the simulator's `page_lag`, the unit tests of `checkpoint_lag.rs`, and `slow_page_disk_fills_logs.py`.
