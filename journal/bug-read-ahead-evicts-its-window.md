# A read-ahead evicts the cached pages of its own window

**Symptom.** A scan of 5,000 leaves through a 4 MiB cache needed 138 fetches without yields, and 342 with a yield at every step. The test had hidden that by turning yields off.

**Cause.** A read-ahead skips the pages that are cached. Where those were near the end of their probation, the arrival of the other pages evicted them, and the scan fetched each by itself. A yield lets the window arrive before the scan reaches them.

**Fix.** An announcement counts as a use of a cached page, as the read would shortly after. The scan needs 137-138 fetches at each of four time slices, which the test now runs.
