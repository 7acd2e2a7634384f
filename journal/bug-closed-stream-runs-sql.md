# SQL behind a CopyDone ran after its client had closed

**Found by** an independent tester (a model), in the unreleased fix for [dropped confirmations](bug-last-request-is-dropped.md). An `INSERT` of 3 s that was sent together with CopyDone committed after the close.

**Cause.** Both were one request, and the session counted as streaming until its answer.

**Fix.** In a stream, a request ends at the first message that is not CopyData, because any other can end the stream. The proxy had the same grace period, although it refuses streams; that code is gone.

**Test.** `request_of_a_stream_includes_no_later_sql` in `celldb-postgres-wire`.
