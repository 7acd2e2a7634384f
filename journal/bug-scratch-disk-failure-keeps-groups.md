# A compute node without its directory kept its groups

**Found by** the independent tester of assumptions (a model).

**Cause.** The error of a temporary file reached only its statement, so large sorts got 58030 on each retry while the cell was `healthy`.

**Fix.** A thread creates a temporary file each second, and a missing `data_dir` first. After three failures the node reports `scratch_disk` and drains itself, unless another node is drained.

**Rejected.** Exiting, or draining without that condition, turns a fault that all disks share into an outage of statements that need no disk.

**Test.** `compute_node_restores_missing_directory_and_leaves_failed_one` in `crates/celldb/tests/operations/processes.rs`.
