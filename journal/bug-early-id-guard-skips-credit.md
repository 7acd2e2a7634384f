# A credit that was guarded by an early id was skipped

**Found by** the independent tester of transactions (a model).

**Symptom.** A transaction inserts a payment, and a later payment commits first. Its
`UPDATE accounts ... WHERE id = 1 AND last_id < currval(...)` then changed no row, and the payment committed without its
credit. Each serial order applies both credits. The same held for `updated_at < $1`, for such a test in `CASE` or
`ON CONFLICT`, and for a transaction that was left without any write.

**Cause.** For a locked look-up, `check_source` counts only the sorted columns. `ON CONFLICT` reported no test, and a
commit without writes had no check.

**Fix.** A look-up reports the value and the bound of each inequality, if a later commit has written its table. The
commit fails if the row holds a value that the source has issued after the transaction's own, and the bound is unknown
or between the two. For derived values, it fails if the statement assigns the bound to the column, and the row may hold
a higher value.

**Rejected.** Counting each tested column, or each rejected row. Both fail `SET balance = $1 WHERE balance >= $2`.

**Cost.** One more look-up for each such test behind a later commit, unless the statement increments the column.
An amount causes 40001 if both it and the balance are among the ids that were issued during the transaction.

**Limit.** A derived value that the statement tests but does not assign is not recognized, nor is a test above a view.
A comparison in the client is [the open case of locked rows](bug-locked-slots-lose-posting.md).

**Tests.** `crates/engine/tests/transactions/early_guards.rs`.
