# The times of an emptied archive stayed unrestorable after its objects returned

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** An archive was emptied, and its objects were put back, as the runbook says. A restore failed with `no state between 1970-01-01` and the time of the loss.

**Cause.** The writer that had found no head stored one gap from the start of the log. A reader took the part that began first, so that gap hid all the returned parts.

**Fix.** Of the parts that have the next record, a reader takes the one that ends first. The old heads take over only while their numbers are the higher ones, which lasts about as long as the archive had existed.

**Test.** `prefers_returned_parts_to_the_one_that_spans_them` in `celldb-archive`.
