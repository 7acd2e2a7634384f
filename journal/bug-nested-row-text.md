# A 200-byte SELECT stalled every compute node

**Found by** the independent tester of overload (a model).

**Symptom.** `SELECT ROW(ROW(...ROW('a b')...))` with 36 levels stalled the owner and its successor, which allocated until they were killed.

**Cause.** Each level doubles the quotes of the text format. The writer cannot fail, and its cost was estimated from the small input.

**Fix.** Building a row that contains a row or an array counts the quotes that its text would have, and fails with 54000 beyond 64 MiB. That protects every user of the text format at once. A cast to a string checks its result too, because `ROW(...)::text` and `ARRAY[...]::text` double in the same way.

The first fix checked only rows. The independent tester of the fixes (a model) then stalled all compute nodes with `array_agg` of 64 rows that were each within the limit. So every array of rows has the same check, the cost of a nested value doubles with each level, which sends its text to a worker, and a result row stops at the column that exceeds its limit.

**Cost.** A row that is nested more than about 24 levels deep is refused even if it is never printed.

**Tests.** `refuses_rows_whose_text_doubles_at_each_level` and `refuses_arrays_of_rows_whose_text_exceeds_the_limit`, in the SQL compiler's suite.
