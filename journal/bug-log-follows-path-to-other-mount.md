# The log followed its path to another mount

**Found by** a lead of the independent tester of assumptions (a model).

**How it showed.** `log/` was a mount, and was detached while the node ran. The node took intact records for damaged, because it did not find their segments.

**Cause.** Files were opened by path, but the directory was locked and synced through a descriptor. New segments would thus go to a directory that nobody synced.

**Fix.** Every operation goes through the descriptor.

**What held.** Real processes were started with the mount missing on a whole zone, and again with the old mount back, beside a zone that lacked the last write. They did not answer until the zone that had the write returned.

**Test.** `keeps_its_directory_when_path_names_another` in `celldb-storage`.
