# Other forms of a guard still skipped a credit

**Found by** the independent tester of transactions (a model). Release 4ea0cca misses all of these forms.

**Symptom.** [The guard with an early value](bug-early-id-guard-skips-credit.md) skipped its credit if it used
`extract(epoch FROM now()) * 1000`, a `numeric` column with an integer literal, `SET next_id = $1 + 1`, or an expression of
the column such as `(meta->>'id')::bigint`.

**Cause.** A session passes each literal as a separate parameter, so the assigned value and the bound were different
expressions. Only casts and `coalesce` could enclose the column.

**Fix.** The two expressions are compared with the values of their parameters. The successor of the bound counts as the
bound. Immutable calls with constants may enclose the column.

**Second fix.** In `now() - paid_at > $1`, `greatest`, `ALL`, a row comparison or a subquery, the column and the value are
not the operands of an inequality. `rejected_rows.rs` ignores the form. It reports a row if the statement assigns an
unchanged early value to a column, a conjunct contains both, the column holds a later value, and the statement has left
the row unchanged. It first evaluates the conjunct with the column as far before the early value as it is after it. If that
also rejects the row, as `seen_at < now() - interval '5 minutes'` does, the order has not mattered.

**Rejected.** Counting each tested column fails `SET balance = $1 WHERE balance >= $2`. Counting each rejected row with a later
value would fail that rate limit on `seen_at`.

**Cost.** Two more look-ups for such an `UPDATE` behind a later commit. A conjunct with a subquery, another table, or a volatile or
user-defined function is not evaluated again, so its rejection of a later row always causes 40001.

**Not fixed.** `guard_form_skips_credit.py` has the remaining forms: a number that the client has derived, which shows no
issued value, and an unrecognized comparison in `CASE`, in a join, or without an assignment of the value.

**Tests.** `rejects_guard_whose_operands_have_casts_or_calls`, `rejects_guard_whose_equal_constants_are_separate_parameters`,
`rejects_guard_of_any_form_only_if_its_row_has_a_later_value` and
`accepts_guard_whose_result_is_independent_of_the_order_of_the_values`.

**Regressions.** The independent tester of this fix (a model) found that an `IN` list of 15,000 keys took 11 to 13 s instead of under 0.5 s, because it was evaluated again for each rejected row. The conditions that the look-up has applied are now skipped. Guards that cannot be evaluated in the reverse order still get a needless 40001, as `lease_guard_gets_40001.py` shows.
