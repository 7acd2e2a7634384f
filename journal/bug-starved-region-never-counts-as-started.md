# A starved local region never counted as started

**Found by** two runs of CI beside other builds. A new region did not report that it served within 90-120 s, although its nodes were up. About 1,000 starts on an idle machine did not repeat it.

**How it showed.** With a load average of 400-900 on 32 cores, and nodes paused at random during their first seconds, 6 of 253 starts did not finish within 40 s. In the five whose cells served, `celldb status` then showed an owner for every group. In the sixth, event loops were blocked for over a second at a time, and a cell was still electing owners.

**Cause.** The launcher needed one poll in which every node answered within a second. Among 30-70 starved processes, some node missed nearly every poll. The error did not say what was missing. The two failures in CI more likely had [another cause](bug-node-forgets-map-version.md), which was found afterwards.

**Fix.** After the first 15 s, a condition that any poll has found to hold stays met (`launcher/src/startup.rs`). A node that exits still fails the start. The timeout names the conditions that never held.

**Test.** `processes::region_counts_as_started_although_no_poll_reaches_every_node` pauses two routers in turn.
