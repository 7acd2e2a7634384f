# On a slow uplink no upload ever ended

**Found by** the independent tester of environmental assumptions (a model).

**Symptom.** After an outage, 8 databases of 16 MiB shared 4 MiB/s. In 130 s the nodes sent 503 MiB, and the bucket stored under 1 MiB.

**Cause.** The client's timeout of 30 s covers the whole transfer, and the concurrent uploads shared the link.

**Fix.** Reads time out only after 30 s without progress. The HTTP client cannot watch the progress of a request's body, so an upload gets 30 s plus the time that the node's concurrent uploads need at 64 KiB/s. Halving the concurrency after each timeout was rejected, because it wastes several rounds of 30 s after every outage.

**Cost.** An upload of 4 MiB that hangs is given up after at least 94 s instead of 30 s. Segments, for which a group waits, already have a second attempt after 2 s.

**Test.** `restore::s3::finishes_uploads_that_take_over_30_seconds`, in `crates/celldb/tests/operations`.
