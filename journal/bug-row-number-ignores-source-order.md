# `row_number() OVER ()` ignored the order of its source

**Found by** the independent tester of SQL answers (a model).

**Symptom.** `SELECT id, row_number() OVER () FROM ranking WHERE is_active(id)` numbered a sorted view in the order of its table. 4ea0cca was right.

**Cause.** The [fix of a buffered check](bug-buffered-check-passes-overdraft.md) joins the input to `scan_number`. SQLite drops the `ORDER BY` of a subquery without `LIMIT` that is an operand of a join.

**Failed attempt.** The `FROM` and `WHERE` became a subquery with `LIMIT -1 OFFSET 0`. That kept the order only of a sole `FROM` item. The independent tester of the last fixes (a model) found that `ranking JOIN teams` was still numbered in the order of the table.

**Fix.** If the input has `ORDER BY` at any depth, SQLite's window numbers the rows, as in 4ea0cca. That window reads ahead, so the statement gets 0A000 if a volatile function in the input reads a table that a later call or trigger changes. The check is per table, so it also refuses calls that use different rows.

**Tests.** `numbers_rows_in_the_order_of_a_sorted_source` and `refuses_numbered_sorted_source_whose_check_would_miss_a_debit`.
