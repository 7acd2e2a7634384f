# An unreadable sector stopped a log node at every start

**Found by** an audit of the code (a model).

**How it showed.** A merge that could not read a record stopped the node. The merge resumes after a restart, so it stopped again. A manifest or a table file's header that could not be read did the same.

**Cause.** The error was fatal on purpose: the record may be intact and the only copy, and a merge that stored it as damaged would destroy it.

**Fix.** The merge reads the affected pages as a fetch does, which repairs them from a peer, and stores those versions. Until that succeeds it keeps the old table, and other groups merge. During a copy, which allows no repair, it stores them as damaged and scrubbing starts again. One readable manifest suffices. The header is not needed, because records of another checkpoint fail verification.

**What remains.** A read error in the log, or in both manifests of a group, still stops the node.

**Tests.** `merge_repairs_unreadable_records_from_peer`, `merge_keeps_unreadable_records_that_no_peer_supplies` and `opens_group_with_unreadable_header_and_manifest`, on the simulated disk. No real device with a bad sector was tried.
