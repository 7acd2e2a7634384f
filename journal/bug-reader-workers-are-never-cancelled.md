# A computation that began on a reader thread was never cancelled

**Found by** an independent tester of limits (a model).

**Symptom.** Slow regular expression searches with a `statement_timeout` left about 12 worker threads after each burst of load, also after their database was deleted.

**Cause.** A reader declined a look-up at its eighth suspension, and the wait for a worker is only one. The statement's timeout does not reach the reader, and each new reader had its own four workers.

**Fix.** A reader declines a look-up as soon as it needs a worker. The event loop runs it, under its timeout and its database's limit.

**Rejected.** Passing cancellations to readers. The limit of workers would still be per reader, and such a look-up gains nothing there.

**Test.** `follower_declines_a_query_that_needs_a_worker`.
