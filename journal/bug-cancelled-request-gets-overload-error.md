# A request that was cancelled in the admission queue got 53000

**Found by** an independent tester of overload (a model).

**Symptom.** The client had cancelled its statement, and got an error that tells a retry loop to send it again.

**Cause.** A refused request fails at its first access to the database, which came before its first check for a cancellation.

**Fix.** That access checks for a cancellation before it returns any refusal, so the request gets 57014.

**Cost.** None for admitted requests. The request still leaves the queue only after 0.5 s.

**Test.** `a_queued_request_that_is_cancelled_reports_the_cancellation` in the simulated cell.
