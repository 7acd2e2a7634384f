# A paused move delayed every commit by 100 ms

**Found by** the independent tester of operations (a model).

**Symptom.** A log node failed during a move between groups, and each commit of that database took 106 ms until the node was back.

**Cause.** Only copied pages earn credit, and the copy paused with the throttle on. A stalled destination had the same effect.

**Fix.** The throttle ends once no page has been copied for 2 s. The end of the next pass starts it again if the writers are too fast.

**Test.** `delays_commits_only_while_copy_makes_progress` in `crates/compute/src/moves/tracker.rs`.
