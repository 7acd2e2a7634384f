# A client that repeated a crashing request ended a second node

**Found by** a review of the limits in the manual (a model).

**Symptom.** A panic under a storage or lock call ends its compute node. The request gets 40001, so a retry loop sends it again. That ended the next owner with all its tenants, and quarantined the database.

**Cause.** The crash record named only the database. A gateway did not repeat the requests that it had in flight, but nothing recognized a new request with the same content.

**Fix.** The owner hashes each request before it runs: the statement texts and parameter values, chained over the transaction. The crash record carries that hash, and every node ends a session with 55000 before it runs such a request. A retry of the gateway is still resolved by its receipt, so a commit is never denied. `celldb db unquarantine` forgets the record.

| Option | Verdict |
|---|---|
| Unwind, and reopen only that database | Rejected. The page cache and the memory pools are shared, so a half-finished change could give other tenants wrong answers |
| The next owner refuses all requests that were in flight | Rejected. It needs no format, but refuses the retries of every payment that merely waited beside the crash |
| Hash the request's bytes | Rejected. Drivers number their statements, and prepare them only once |
| Hash only the statement's text | Rejected. One crash in a payment would refuse all payments, and one in `COMMIT` all transactions |
| Refuse it for an hour | Rejected. The quarantine's window is an hour too, so a persistent client would end one node per hour for ever |
| A new field of `Crash` | Replaced by a new variant of `CrashCause`, which leaves the encoding of stored records as it is |

Any bug strikes while some request runs, and refusing a pool's `SELECT 1` would stop its application. A node therefore keeps up to 32,768 hashes of requests that it has completed, and reports none of those.

**Cost.** One pass over at most about 128 KiB of each request, and 256 KiB per node; the time was not measured. An innocent request that is new to its node stays refused until an operator acts. The variant needs format version 8.

**Open.** The first node still ends. So does a second if the repetition has other values, or if the crash depends on data or timing and the request had completed before. The quarantine bounds that at two nodes.

**Tests.** `refuses_repetition_of_request_that_has_crashed_a_node` in `crates/celldb/tests/operations`, with real processes, and `crashed_requests` in the simulated cell.
