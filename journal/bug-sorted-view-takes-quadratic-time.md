# A subquery on a sorted view took quadratic time

**Found by** the independent tester of late fixes (a model). No release has it.

**Symptom.** After the fix for [nested views](bug-nested-view-loses-order.md), a correlated `sum` took seconds instead of 10 ms, with `IN (SELECT ...)`, `IS NOT DISTINCT FROM` or a view with `LEFT JOIN`.

**Cause.** The equality moved into the view, which then ran for each outer row without an index.

**Fix.** Aggregates that ignore the order keep their former plan. A view with an outer join is stored with row numbers.

**Open.** A reader that needs the order, such as `LIMIT`, can still be quadratic with `IN (SELECT ...)` or an unindexed `IS NOT DISTINCT FROM`.

**Tests.** `work_for_a_sum_over_a_sorted_view_is_proportional_to_the_tables` and `work_for_a_nested_sorted_view_is_proportional_to_the_tables`.
