# On an overloaded machine, restores of times around a move were refused

**Found by** the operations suite, in a run of CI at a load average of about 150.

**Symptom.** Three tests of `restore::names` failed with "the archive has no state between", or timed out while they waited for the archive.

**Cause.** Not proven: the run's logs were not kept, and the message did not recur in runs at load averages of 500 to 1,000. The [dating of a stop](bug-stopped-cell-refuses-times.md) was suspected, but these tests restart no log node, so none has a downtime. The code had three ways to lose the times of missed rounds for good after a short stall:

1. A sample whose status took over 500 ms was dropped, and the next one waited for the next interval.
2. Samples counted only if three were within 500 ms.
3. A writer gave up after 3 s without replies from three replicas, and then advanced the archive's time.

**Fix.** A dropped sample is repeated at once. A round is completed by samples up to 2 s later, as one observation that spans them. A writer without three replies waits for up to 12.6 s.

**Limits.** Records carry no time, so a stall of most replicas for over 3 s still leaves times that only `--lsn` restores. The timeouts had [another cause](bug-slow-handshakes-stop-archiver.md).

**Test.** `completes_round_with_late_samples_and_keeps_next_round` in `celldb-archive` covers the second. The others have none.
