# Overload refuses the release of an advisory lock

**Symptom.** `SELECT pg_advisory_unlock(1)` got 53000. Libraries call it in a `finally` block and do not repeat it, so a pooled session kept the lock.

| Option | Verdict |
|---|---|
| No request of a lock holder is refused | Committed, and reverted in c81120eb. Any session could avoid admission by taking a lock |
| A refusal ends the holder's session | Rejected. It releases the other locks too, and reconnects add load |
| The gateway's test for a pool's cleanup covers it | Rejected. That sees one request, so it misses a statement that was prepared earlier |
| The session exempts a statement that calls an unlock function and reads no table | Chosen. It works in both protocols, through `EXECUTE` and after `BEGIN`, and its cost is bounded |

Statements of an open transaction skip admission, so a block that only a release has opened remains refused for other statements.

**Limit.** A release inside a function, or in a query of a table, is an ordinary statement: its cost is unknown before it runs.

**Tests.** `lock_releases` in the simulated cell.
