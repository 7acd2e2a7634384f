# An `INSERT` buffered a function's arguments in place of its results

**Found by** the independent tester of SQL answers (a model).

**Symptom.** `INSERT INTO matches SELECT id, find_term(body, term) FROM ...` got 54000 for 12,000 rows with bodies of 100 KB. 4ea0cca buffered two integers for each row.

**Cause.** Every volatile output became a [late output](bug-source-calls-precede-triggers.md), whose inputs are buffered.

**Fix.** Outputs move only if their order can show: the table has a `BEFORE` trigger, or a default, check, conflict clause or `RETURNING` calls a user's function. A conflict clause, a sequence or a setting there counts only if the source may write rows, or use a sequence or a setting.

**Cost.** In those cases the arguments still count toward the limit of 1 GiB, which 4ea0cca did not reach.

**Test.** `insert_buffers_results_of_calls_whose_order_is_not_observable`.
