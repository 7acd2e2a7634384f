# A driver confirmed a `COPY` whose commit then failed

**Found by** the independent tester of drivers (a model).

**Symptom.** tokio-postgres returned `Ok(5000)` for a `COPY` outside a transaction block, and the table had no rows. The commit had got 40001 in one run, and 53100 in another. postgres.js 3 did the same for an `INSERT`.

**Cause.** As in PostgreSQL, the statement's tag came first and the Sync committed. These drivers take the tag for the outcome. In PostgreSQL little but a deferred constraint fails at that point, while here conflicts and a full disk do.

**Fix.** A statement that a Sync follows commits before its tag, as the last one of a Query message does. A failed commit thus replaces the tag. In the extended protocol, CopyDone no longer ends a request, so it always arrives with its Sync.

**Cost.** A deferred constraint's error also replaces the tag, where PostgreSQL sends both. `statement_timeout` now covers the waits of such a commit. Tags of earlier statements in a pipeline, and one that a Flush has requested, still precede the commit.

**Tests.** `sends_no_tag_for_the_last_statement_of_a_failed_commit`, and `copy_done_waits_for_the_sync_of_an_extended_copy` in `celldb-postgres-wire`.

**A sibling.** The independent tester of the fix (a model) found that tokio-postgres ends a `COPY (INSERT ... RETURNING) TO STDOUT` at its CopyDone, which preceded the commit too. It now comes with the tag.
