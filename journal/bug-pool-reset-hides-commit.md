# The error of a pool's reset hid a commit

**Found by** the independent tester of clients (a model).

**Symptom.** Under overload, asyncpg's `Pool.execute` raised 53000 for committed payments. The documented retry paid 14 of 20
orders more than once.

**Cause.** On release, the pool sends `SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;` and raises its
error. Admission refused it like any transaction. Quarantine, a missing quorum and timeouts could fail it too.

**Fix.** The gateway and the owner share `is_session_cleanup`. Such a request still queues, but then runs instead of being
refused. Any other transient error of it ends the session with 08007. Quarantine still applies, because the request loads
the catalog. The predicate follows the names of statements and portals, so that no earlier statement can pass as a cleanup.

asyncpg reports a FATAL error as a lost connection, so its reset need not be predicted. psycopg_pool only logs reset errors.

**Tests.** `pool_resets.rs` in `celldb-session`.
