# `row_number() OVER ()` ignored the order of its source

**Found by** the independent tester of SQL answers (a model).

**Symptom.** `SELECT id, row_number() OVER () FROM ranking WHERE is_active(id)` numbered a sorted view in the order of its table. 4ea0cca was right.

**Cause.** The [fix of a buffered check](bug-buffered-check-passes-overdraft.md) joins the input to `scan_number`. SQLite drops the `ORDER BY` of a subquery without `LIMIT` that is an operand of a join.

**Fix.** If the input has such a sort at any depth, its `FROM` and `WHERE` become a subquery with `LIMIT -1 OFFSET 0`. Its rows are still streamed.

**Test.** `numbers_rows_in_the_order_of_a_sorted_source`.
