# One batch on a cold table made its pages unreadable

**Found by** the independent tester of storage (a model).

**Symptom.** An `executemany` of 200 updates with 52 keys each never ended, and neither did any later read of those rows.

**Cause.** The prefetch put all missing pages into one fetch. Log nodes refuse more than 4,096 pages with the reply that means "try another replica", and every later reader waited for that fetch.

**Fix.** The one function that starts fetches splits them at 256 pages, and a compile-time assertion ties that to the protocol's limit. A fetch that fails for another lasting reason, such as one unrepairable page, is [dropped after 5 s](bug-fetch-livelock.md), so it no longer blocks the intact pages beside it.

**Tests.** `splits_fetch_that_a_log_node_would_refuse` and `reads_page_that_was_requested_together_with_an_unreadable_one`, in the engine.
