# A lateral output had an outdated balance

**Found by** the independent tester of repeated checks (a model).

**Symptom.** A batch with a repeated payer used the balance from before the first debit, if a subquery's balance column reached the result through `LATERAL (SELECT funds)` or `unnest`, or was the argument of a writing function in `FROM` or in a comparison.

**Cause.** `check_columns.rs` did not follow those arguments, so [only the sign](bug-covered-batch-is-refused.md) was compared.

**Fix.** It follows them, and the statement gets 0A000 if the balance has changed. All outputs of a one-row lateral subquery count together, so a batch with enough funds is refused if it takes its payer from `LATERAL (SELECT payer, funds - amount)`.

**Open.** A threshold in the select list, as in `CASE WHEN funds >= 100`, is missed like one in `WHERE`. Following it would refuse batches with enough funds. `SELECT count(debit(payer)), sum(funds)` over a join also sums outdated balances; no fix was tried.

**Test.** `refuses_outdated_balance_that_is_an_argument_or_a_lateral_output`.
