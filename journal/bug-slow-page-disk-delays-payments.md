# One slow page disk stopped a database's payments for 30 s

**Found by** an independent tester (a model) of replication. The bound on [page lag](page-lag.md) had caused it.

**Symptom.** One page disk wrote 200 KB/s while another tenant loaded data. A database that stored one row of 40 KB a second made its payments wait for up to 33 s.

**Cause.** After a commit of 32 KiB, the database's next commit waited for the slowest page replica, whatever its session and its size.

**Fix.** Only a commit with a draft, 32 changes or 16 KiB of rows can wait, and only if its database's bulk commits exceed a budget. That is 128 KiB/s while one replica lags, and nothing while several do. The longest payment of the same run is 0.8 s, on a machine with a load average of 200.

**Rejected.** The exact size is known only once a commit is encoded, when it holds back all others. Waiting then would delay the payments again.

**Cost.** Each small commit adds up the sizes of its values once more. A commit below those limits can exceed 32 KiB through its indexes, and then waits only for a critical lag.

**Tests.** `only_large_commits_wait_for_page_replicas` in the engine, and `slow_page_disk_delays_payments.py`.
