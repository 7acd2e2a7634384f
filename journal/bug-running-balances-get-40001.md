# Transfers with two running balances got 40001 without a conflict

**Found by** an independent tester of transactions (a model). Release 4ea0cca commits these transfers.

**Symptom.** A transfer obtains an id or a time before its last lock, and continues two ledgers with
`INSERT ... (SELECT balance ... ORDER BY id DESC LIMIT 1)`. It failed behind any later transfer of one of its accounts.
So did two `UPDATE ... SET updated_at = now() WHERE user_id = $1 RETURNING *`.

**Causes.** The two balances counted as rows that the client could compare. Only the first value of a sequence counted,
although the second entry gets a new one after its lock. And `RETURNING` counted as showing the old `updated_at`.

**Fix.**

- A row that reaches only one inserted row cannot be compared with another such row. The statement must have no trigger,
  function, inequality or `RETURNING` that could pass it on.
- If that insert also takes the next value for the column by which it sorts, the rows of its snapshot are in order. This
  does not apply if the query may find a row of the same transaction, or if that updates the table or obtains another row
  of it.
- `RETURNING` of an overwritten column reads nothing.

**Cost.** Behind a later commit, such an insert probes up to 16 of the transaction's own rows.

**Still open.** [The forms in which the client obtains the rows](bug-two-ledgers-get-40001.md).

**Tests.** `crates/engine/tests/transactions/locked_transfers.rs`.
