# psycopg raised 57P03 for a call that had committed

**Found by** the independent check in CI, once, while zones were partitioned repeatedly.

**Symptom.** One Query message with `ROLLBACK TO` and `COMMIT` raised "this gateway is cut off", and its write was stored.
A proxy that drops the driver's next request reproduces it every time, also for a plain `INSERT` that evicts a statement
from psycopg's cache.

**Cause.** psycopg sends `DEALLOCATE ALL` or Close as a second request inside the same `execute`. That request was still in
transit or held, so the gateway ended the session with 57P03, and the call raised it. Every other error that ends a
session, such as 08006 or 57P01, had the same race. Overload and quarantine do not refuse a deallocation, and it needs no
quorum.

**Fix.** The gateway gives such an error the state 08007 if the unanswered request only deallocates, or if the session is
idle and `DeallocationTracker` predicts that request from the command tags and the statements named `_pg3_*`. The check's
client again takes every 57P03 for a transaction that has not committed.

**Rejected.** Answering the deallocation in the gateway misses the first case, in which it never arrives. Sending 08007 to
every idle session with prepared statements would take 57P03 from most clients.

**Cost.** An idle psycopg connection that has just prepared a statement, or has over 100, gets 08007 without need.
57P01 and 25P03 are replaced only if psycopg would be deallocating with its default `prepared_max`.

**Open.** With `prepared_max` below 100, the gateway does not predict an eviction that a pipeline has postponed, or the
first one after the limit was lowered. It recognizes that request only once it arrives.
`small_statement_cache_hides_commit.py` shows it. Nothing that the driver sends earlier reveals the limit.

**Tests.** `deallocations.rs` in `celldb-session`.
