# A burst of requests exhausted a node's memory mappings

**Found by** the independent tester of assumptions (a model).

**Symptom.** With 54,000 connections, mapping a coroutine's stack failed, and the compute node and then its successor aborted.

**Cause.** Nothing bounded the requests that wait for a header or a SQLite connection, and each stack takes two of 65,530 mappings.

**Fix.** From 12,000 coroutines on, requests stay in the admission queue, and get 53000 after 0.5 s. A refusal needs a coroutine too, and may wait for a receipt, so from 16,000 on none leaves the queue. Statements of open transactions are exempt; their pool bounds them.

**Test.** `requests_beyond_the_coroutine_limit_wait_and_are_refused` in `crates/session/tests/simulated_cell/load_limits.rs`.
