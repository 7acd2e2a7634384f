# A ledger in fixed rows lost a posting

**Found by** the generator of ledgers, which a model wrote.

**Symptom.** Two transactions take the positions 3 and 4, and commit in the other order. Each locks two rows by key, and
overwrites the older one with its position and a new balance. The row with the highest position then lacks a posting.
No serial execution gives that, and PostgreSQL at `SERIALIZABLE` fails the second lock with 40001.

**Cause.** Every update of rows that were locked by key passed as a transfer.

**Fix.** A transfer stores its sequence value in a row that it inserts. If no inserted row can hold an early sequence
value or transaction id, the locked rows are checked like those of a search.

**Cost.** A transaction gets 40001 if it takes such a value without inserting it, reads a column of several locked rows
of which one is later, and assigns that column. An increment is still harmless.

**Test.** `rejects_early_position_that_only_locked_rows_can_store`.

**What stays open.** The position is a time, or the transaction also inserts a row (`locked_slots_lose_posting.py`).
These statements are both such a ledger and an ordinary transfer:

```sql
INSERT INTO payments DEFAULT VALUES RETURNING *;
SELECT * FROM accounts WHERE id IN (1, 2) FOR UPDATE;
UPDATE accounts SET balance = $1, updated_at = now(), last_payment_id = $2 WHERE id = 1;
```

They differ only in whether the client has compared `updated_at` or `last_payment_id`. The client has seen both values,
so the server cannot replace them. It can only fail both programs, or make each transaction wait at its first time or id
until all earlier ones have ended. The first breaks the promise that transfers which lock their rows never get 40001.
The second lets one idle client stop all writers.

Comparing the actual values, as for [guards](bug-early-id-guard-skips-credit.md), does not separate them either. In both
programs, the client obtains a later `updated_at` and stores an earlier one. Storing a new time at the commit would keep
the order, but would differ from the `now()` that the client has seen, and a value from a parameter cannot be replaced.
