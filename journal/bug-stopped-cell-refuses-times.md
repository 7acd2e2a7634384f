# The times at which a whole cell was stopped are refused by `--time`

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** All nodes were stopped for longer than the tolerance, under load. A restore to a time of the stop failed with `the archive has no state between`, and named an earlier time that works.

**Cause.** Log nodes keep their samples in memory. After the start, nothing shows whether the commits since the last round preceded the requested time, so the restore refuses.

**Fix.** Each flush of a log node stores the time in its frame, as the metadata of a reserved group. After a start, a replica's log is known to have been unchanged from that time until its first change. The archiver uses a time that enough members share. It takes the third highest end of their logs, so that one zone's clocks cannot misdate a record. No write quorum may have passed that end, even if one disk was rolled back.

Storing the samples in a file was rejected by reasoning: under load there are always commits after the last sample, and nothing would date them. A segment's modification time is not durable.

**Cost.** About 20 bytes and one reading of the clock for each flush, and one field in a message of wire version 4.

**Limits.** It needs six replicas, or four whose logs end alike. A second restart before backups resume loses the first stop. A stop under an earlier release has no stored time.

**Tests.** `restores_times_at_which_cell_was_stopped` in the `operations` suite, and those of `crates/archive/src/archiver/downtime.rs`.
