# A ledger that ordered its rows through a sum or a join lost a posting

**Found by** the independent tester of the rule for [early values](bug-rebase-keeps-old-sequence-value.md) (a model).

**Symptom.** A transaction took its id, and another posted with a later one. The first then found the newest row with
`GROUP BY id ORDER BY sum(id)`, or with `JOIN entries ON id = n ORDER BY n`, and committed behind that row.

**Cause.** The analysis took each argument of `sum`, and each operand of an equality, as unable to order rows, whatever
the statement did with the sum or with the other operand.

**Fix.** A sorted sum sorts its argument. A sum that may have one row in each group returns it. The uses of a column
pass to each column that is matched with it, and the analysis repeats until they have crossed all views and subqueries.
Its sixth pass assumes every use.

**Rejected.** Passing on the uses of all sums and joins. A transfer that returns `sum(amount)` for each of its locked
accounts would get 40001.

**Cost.** A statement with such a join is analysed twice or more. A transaction with an early value now gets 40001 if it
searches accounts without a key, returns their ids, joins their later entries and inserts one.

**Limit.** A client that tries one value after another with `id = $1` still makes only equality tests.

**Tests.** `rejects_posting_that_orders_rows_through_a_sum_or_an_equality`, and for the other direction
`payment_that_joins_its_accounts_to_their_sums_commits`.
