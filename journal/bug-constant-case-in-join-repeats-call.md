# A call beside a constant `CASE` in a join ran for each pair of rows

**Found by** the independent tester of clients (a model).

**Symptom.** `WHERE debit_order(o.id) * CASE WHEN 'USD' = 'USD' THEN 1 ELSE a.rate END > 0` made 8 debits for 4 orders.

**Cause.** A condition that reads both tables is accepted, because it is tested after the join. PostgreSQL removes the only column of the second table, and tests it before. [An earlier fix](bug-call-beside-constant-case-is-refused.md) had removed the refusal that hid this.

**Fix.** A column in such a `CASE` or `COALESCE` does not count, so the statement gets 0A000.

**Test.** `refuses_join_condition_that_needs_a_table_only_in_a_removed_branch`.
