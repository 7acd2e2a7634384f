# psycopg raised 57P03 for a call that had committed

**Found by** the independent check in CI, once, while zones were partitioned repeatedly.

**Symptom.** One Query message with `ROLLBACK TO` and `COMMIT` raised "this gateway is cut off", and its write was stored.
A proxy that drops the driver's next request reproduces it every time, also for a plain `INSERT` that evicts a statement
from psycopg's cache.

**Cause.** psycopg sends `DEALLOCATE ALL` or Close as a second request inside the same `execute`. That request was still in
transit or held, so the gateway ended the session with 57P03, and the call raised it. Every other error that ends a
session, such as 08006 or 57P01, had the same race. Overload and quarantine do not refuse a deallocation, and it needs no
quorum.

**First fix, replaced.** The gateway predicted that request from command tags and from the statements named `_pg3_*`, and
sent 08007 instead. With `prepared_max` below 100 it missed evictions, because nothing that the driver sends reveals the limit.

**Fix.** The promise is per protocol request. A retryable state only answers a login or a received request that is no cleanup.
On an idle connection it becomes 08007, and the prediction is deleted.

**Rejected.** Answering the deallocation in the gateway misses the case in which it never arrives. Replacing every state on an idle
connection would take 57P01 and 25P03 from programs written for PostgreSQL, and 08006 from listeners. PostgreSQL has the same
race with 57P01, so the manual lists these as unknown outcomes.

**Cost.** An idle client of a gateway that is cut off gets 08007, although its next request has not run.

**Tests.** `deallocations.rs` in `celldb-session`, and `small_statement_cache_hides_commit.py`.
