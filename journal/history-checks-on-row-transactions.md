# Checking histories on row-level transactions

## Problem

The random history checker took the commit order from the row order of a table. Row ids are now
assigned at the insert, so that order was arbitrary and every seed failed.

| Source of the order | Verdict |
|---|---|
| A sequence or a counter row in each transaction | It freezes the snapshot or adds a lock, which hides the interleavings under test |
| A hook in the engine's commit | It trusts the code under test |
| Opening the database after each log record | Chosen. It also shows that each prefix of the log is readable and adds at most one commit |

## Faults that it found

Seeds 0 to 219 and 1000 to 1299, with limits as low as three locks and 500 buffered bytes.

| Symptom | Cause | Change |
|---|---|---|
| A lost update, or XX001 at a commit | Pinning one table also marked another as pinned, whose lock was still queued | Only the requested locks become lasting |
| A statement returned rows of two states, and only the commit failed | A writer whose snapshot cannot advance reads a redefined table at a later commit | Such a statement validates its reads at once |
| XX000 after a concurrent index build | A flush used the schema of the first write | It adopts the newest schema, as the commit does |
| XX001 in validation | Without the history, it scanned an index that had been dropped since the read | A table that was redefined since its first read counts as changed |
| 40001 for a transaction in one round trip | Releasing an advisory lock of an earlier statement counted as final | Releases are matched with the transaction's acquisitions |

The first 180 seeds did not reach the lost update; 2 of the next 900 histories did.

## What the model had to accept

An increment at `READ COMMITTED` shares its lock. `ON CONFLICT DO NOTHING` checks each key at its own
moment, as in PostgreSQL. A foreign key or a debit may succeed because of a commit after the snapshot,
but only in a serializable transaction that does not commit. Failing those at once was rejected: it
would validate after each statement of every payment, and would turn a plain duplicate key into 40001.

## Related decisions

| Question | Options | Choice |
|---|---|---|
| Times across a takeover | Log the last time with each commit: bytes in every record, and a wrong clock persists. Log a reserved bound: `now()` runs ahead after each handoff. Correct each node's clock by the log nodes' median | The median, which needs no stored state. With owners' clocks off by 600, 0, -600 and 30 s, 2 of 3 times decreased before, and none does now |
| The first fetch of a locking portal | Never restart: asyncpg's `fetchrow` with `FOR UPDATE` would get 40001 after every wait | It restarts, unless the transaction has written since the Bind |
| A retry that has failed on a changed row | The database lock, which an idle writer denies for 16 attempts | It takes that row's lock before its snapshot |

## Rules that excused too much

An independent tester (a model) found two. A row with a shared increment absorbed any foreign change until the transaction
locked that row again, and a wait was not required if either side was an increment. The model now makes the locks exclusive
at the next command. A shared lock must also be respected unless a concurrent transaction has an increment that could revoke it.

After any unexplained debit, the checker skipped the rest of an uncommitted transaction. The model now applies the debit to
the snapshot's row, requires a later version that covers it, and continues.

A fresh seed showed a scan that returned one account from its snapshot, and another from a later commit, through the
transaction's own increment. Another seed showed the same through an upsert. Only the commit failed. Such a row now counts as a locked row that has changed, so the
scan fails.

One rule was too strict: `READ COMMITTED` gets 40001 if the row of a revoked increment is deleted, as the manual says.
The checker accepts that only with a concurrent increment and a committed deletion of that account.
