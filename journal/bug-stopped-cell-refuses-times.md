# The times at which a whole cell was stopped are refused by `--time`

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** All nodes were stopped for longer than the tolerance, under load. A restore to a time of the stop failed with `the archive has no state between`, and named an earlier time that works.

**Cause.** Log nodes keep their samples in memory. After the start, nothing shows whether the commits since the last round preceded the requested time, so the restore refuses.

**Not fixed.** Storing the samples was not tried. The manual had promised too much, and now states the limit.
