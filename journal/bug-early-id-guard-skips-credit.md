# A credit that was guarded by an early id was skipped

**Found by** the independent tester of transactions (a model).

**Symptom.** A transaction inserts a payment, and a later payment commits first. Its
`UPDATE accounts ... WHERE id = 1 AND last_id < currval(...)` then changes no row, and the payment commits without its
credit. Each serial order applies both credits (`early_id_guard_skips_credit.py`).

**Cause.** For a locked look-up, `check_source` counts only the sorted columns, and not the tested ones.

**Not fixed, and not attempted.** Counting each tested column would also fail `SET balance = $1 WHERE balance >= $2`.
The analysis would have to tell a bound that comes from a source from an amount.
