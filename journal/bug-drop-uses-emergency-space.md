# `DROP TABLE` on disks without any space stopped all reads

**Found by** the independent tester of the latest fixes (a model). Admitting commits that free pages on full disks had caused it.

**Symptom.** Another program had filled the log nodes' file systems. Ten seconds after tables were dropped in three groups, `emergency-space` was used up, and no group had an owner.

**Cause.** An owner knew only that a disk was below its reserve. It admitted 8 MiB for each group, whereas `emergency-space` has 8 MiB for all of them.

**Fix.** Each append reply has the size of the largest freeing commit that leaves a quarter of the reserve of the log's file system. The owner admits such a commit only if a write quorum has that space, and then sends no records to a full follower that lacks it.

**Cost.** One field in a message of wire version 4. Below that quarter, `DROP TABLE` gets 53100, as in the second release.

**Test.** `dropped_table_takes_no_emergency_space` in the `operations` suite.
