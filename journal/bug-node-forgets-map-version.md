# A new compute node never confirmed the map that it had

**Found by** CI and reproductions whose new region did not report that it served. It was not released.

**How it showed.** With four regions starting at once on a busy machine, 2 of 64 starts did not finish. `celldb status` said `healthy`, and the launcher's request to confirm the map's version timed out again and again.

**Cause.** A starting compute node has a second, short-lived subscription to the map, for its file of disk clocks. Both stored their version in the node's one counter. If the second received version 1 after the first had version 2, and then ended, the counter stayed at 1 until the map changed again. This was read from the code and reproduced in a test; the counter of a stuck node was not inspected.

**Fix.** The counter only rises.

**Wrong guess.** [Starvation](bug-starved-region-never-counts-as-started.md) was blamed first. It delays a start too, but the hang returned after that fix.

**Test.** `node_confirms_its_newest_map_after_another_subscription_got_an_older_one`.
