# Other forms of a guard still skipped a credit

**Found by** the independent tester of transactions (a model). Release 4ea0cca misses all of these forms.

**Symptom.** [The guard with an early value](bug-early-id-guard-skips-credit.md) skipped its credit if it used
`extract(epoch FROM now()) * 1000`, a `numeric` column with an integer literal, `SET next_id = $1 + 1`, or an expression of
the column such as `(meta->>'id')::bigint`.

**Cause.** A session passes each literal as a separate parameter, so the assigned value and the bound were different
expressions. Only casts and `coalesce` could enclose the column.

**Fix.** The two expressions are compared with the values of their parameters. The successor of the bound counts as the
bound. Immutable calls with constants may enclose the column.

**Not fixed.** `guard_form_skips_credit.py` has the remaining forms. Their operands show no issued value, or the column is
not an operand of the inequality. Counting each tested column would find them, but fails `SET balance = $1 WHERE balance >= $2`.

**Tests.** `rejects_guard_whose_operands_have_casts_or_calls` and `rejects_guard_whose_equal_constants_are_separate_parameters`.
