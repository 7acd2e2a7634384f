# A client that repeats a crashing request ends a second node

**Found by** a review of the limits in the manual (a model).

**Symptom.** A panic under a storage or lock call ends its compute node. The request gets 40001, so a retry loop sends it again. That ended the next owner with all its tenants, and quarantined the database.

**Cause.** The crash record named only the database. A gateway did not repeat the requests that it had in flight, but nothing recognized a new request with the same content.

**Attempt.** In `855b9127` the owner hashed each request before it ran: the statement texts and parameter values, chained over the transaction. The crash record carried that hash, and every node ended a session with 55000 before it ran such a request, until `celldb db unquarantine`. That kept the second node alive in a test with real processes.

| Option | Verdict |
|---|---|
| Unwind, and reopen only that database | Rejected. The page cache and the memory pools are shared, so a half-finished change could give other tenants wrong answers |
| The next owner refuses all requests that were in flight | Rejected. It needs no format, but refuses the retries of every payment that merely waited beside the crash |
| Hash the request's bytes | Rejected. Drivers number their statements, and prepare them only once |
| Hash only the statement's text | Rejected. One crash in a payment would refuse all payments, and one in `COMMIT` all transactions |
| Refuse it for an hour | Rejected. The quarantine's window is an hour too, so a persistent client would end one node per hour for ever |
| A new field of `Crash` | Replaced by a new variant of `CrashCause`, which leaves the encoding of stored records as it is |

Any bug strikes while some request runs, so each node kept up to 32,768 hashes of requests that it had completed, and reported none of those.

**Why it was undone.** An independent tester (a model) crashed a node with [a real bug](bug-commit-yields-under-shared-borrow.md). In 3 of 3 crashes the panic struck in an innocent payment, whose values were new to the node. In two of them the refused request was `SELECT ... FOR UPDATE` of an account, so all later payments of that account got 55000, while `status` said healthy. Without the hash, such a payment costs one 40001. An expiry would only delay the second crash. Omitting the values would refuse all payments if the first one after a takeover were struck.

**Open.** The running request does not identify the cause of a crash. The quarantine bounds the damage at two nodes.

**Test.** `quarantines_database_that_panics` in `crates/celldb/tests/operations` asserts that two nodes end.
