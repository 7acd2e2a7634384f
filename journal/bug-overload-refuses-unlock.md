# Overload refuses the release of an advisory lock

**Symptom.** `SELECT pg_advisory_unlock(1)` got 53000. Libraries call it in a `finally` block and do not repeat it, so a pooled session kept the lock.

| Option | Verdict |
|---|---|
| No request of a lock holder is refused | Committed, and reverted in c81120eb. Any session could avoid admission by taking a lock |
| A refusal ends the holder's session | Rejected. It releases the other locks too, and reconnects add load |
| The gateway's test for a pool's cleanup covers it | Rejected. That sees one request, so it misses a statement that was prepared earlier |
| The session exempts a statement that calls an unlock function and reads no table | Chosen. It works in both protocols, through `EXECUTE` and after `BEGIN`, and its cost is bounded |

Statements of an open transaction skip admission, so a block that only a release has opened remains refused for other statements.

## A release inside a function or a query

These were still refused, because their cost is unknown before they run. Job queues release their locks that way.

Such a statement is now exempt if a search of its words, and of the bodies of the functions that it names, finds an unlock function. The search uses the catalog in memory, and covers 64 KiB. Its result cannot bound the cost, so the effect does: after three exempt requests that have not lowered the session's number of locks, the next is refused. Two tests expected the refusal of the first such request, and now expect that of the fourth, or of a query that releases nothing.

## A release in a view or a trigger

The search knew only functions, so `DELETE FROM jobs` got 53000 although its trigger releases the job's lock. It now looks each word up in the catalog, and follows views, policies, and the objects to which they are bound, so a rename does not hide a function. If a text has a keyword of a write, it also follows the triggers of its tables, of their partitions, and of the tables that a foreign key's action changes.

A simpler rule was rejected: to exempt any statement of a database whose catalog mentions an unlock function. The holder's other statements would use up the three attempts before its release arrives. For that reason a mere query of a table does not follow its triggers.

**Limit.** A release in a column's default or check, or by a name that the code computes, is an ordinary statement. `known_issue_overload_refuses_a_release_by_a_computed_name` shows that.

**Tests.** `lock_releases` in the simulated cell.
