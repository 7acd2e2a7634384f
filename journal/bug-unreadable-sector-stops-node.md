# An unreadable sector stopped a log node at every start

**Found by** an audit of the code (a model).

**How it showed.** A merge that could not read a record stopped the node. The merge resumes after a restart, so it stopped again. A manifest or a table file's header that could not be read did the same.

**Cause.** The error was fatal on purpose: the record may be intact and the only copy, and a merge that stored it as damaged would destroy it.

**Fix.** The merge reads the affected pages as a fetch does, which repairs them from a peer, and stores those versions. Until that succeeds it keeps the old table, and other groups merge. During a copy, which allows no repair, it stores them as damaged and scrubbing starts again. One readable manifest suffices. The header is not needed, because records of another checkpoint fail verification.

**The log, and both manifests.** A failed read is repeated block by block. A block that returns a media error twice, with a successful direct read of another block in between, becomes zeros, and then fails its checksum like any other damage. The read in between keeps a device that is detached for a moment from discarding its whole log. A bad block after the last valid frame is damage and not a torn write, because it may have been an acknowledged frame.

**What remains.** A device that also fails writes stops the node.

**Tests.** `merge_repairs_unreadable_records_from_peer`, `merge_keeps_unreadable_records_that_no_peer_supplies`, `opens_group_with_unreadable_header_and_manifest`, `starts_group_again_after_bad_sectors_in_both_manifests` and `bad_sectors` in the `log_store` suite, on the simulated disk. No real device with a bad sector was tried.
