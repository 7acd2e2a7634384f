# The output of an earlier transaction prevented a retry

**Found by** the independent tester of histories (a model).

**Symptom.** In a pipeline, a transaction with 100 bytes of output got 40001 if the previous one had
returned almost 64 KiB.

**Cause.** The reply was flushed when it became full, in the middle of the small transaction. The server
retries only a transaction of which nothing has left.

**Fix.** A flush first sends only what precedes the restart point, with the progress of that point. The
transaction's own output follows only if it fills a reply by itself.

**Rejected.** A flush before every transaction with earlier output, which costs a quorum round each.

**Test.** `a_small_transaction_is_retried_behind_the_large_result_of_an_earlier_one`.
