# A writing call ran beside a constant null

**Found by** a comparison with PostgreSQL (a model).

**Symptom.** `debit(id) * CASE WHEN 'USD' = 'EUR' THEN 2 END` debited each account. PostgreSQL reduces the product to null while it plans, and makes no call.

**Cause.** Only a null literal removed the other operands of a strict call. The refusal for a constant `CASE` needed a column in it.

**Fix.** The null is also found through `COALESCE`, and through a `CASE` that tests integer or `text` literals for equality. A statement with such a `CASE` and a writing function keeps its literals, so it shares no plan with other values.

**Open.** Any other expression that evaluates to null, such as `nullif(1, 1)`, and a null parameter. The binder has no evaluator, and refusing each constant that may be null would refuse statements that are right. `answer_differs_from_postgres.py` shows it.

**Tests.** `skips_strict_call_beside_a_null_that_literals_select` and `keeps_literals_that_may_remove_a_writing_call`.
