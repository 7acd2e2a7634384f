# A filter changed the order or the groups of its subquery

**Found by** an independent tester of queries (a model).

**Symptom.** `WHERE account_id IN (SELECT ...) LIMIT 5` on a view with `ORDER BY` returned five other rows. A join of a `citext` group key with `text` counted half of each group, and `scale(fee) = 1` above `EXCEPT` returned the row that it removes.

**Cause.** The subquery became a semi join above the sort, and the join search started from its other input. Filters on keys moved below groupings, although a condition can tell equal keys apart.

**Fix.** The condition moves below the sort before it becomes a join. Above a limit or a stored query with an order, it stays a subplan. The planner checks that no rewrite puts a join above a sort.

A filter moves below a grouping, a window or a set operation only if each key that it reads has a type whose equal values are identical, or is a direct operand of a comparison. No call moves below `EXCEPT`, where it could fail for a removed row.

**Rejected.** Keeping every such subquery as a subplan would sort the whole view, where an index finds a few rows.

**Cost.** A function of a `numeric`, `citext` or `jsonb` key is now tested after the grouping. PostgreSQL 15 does move it below a plain `GROUP BY`, and then splits the groups.

**Test.** `tests/conformance/definition/rewritten_filters.sql`.

**A bug of the fix.** Its independent tester (a model) got XX000 for `HAVING k IN (SELECT ...)` over an ordered view. The check counted a sort below a grouping, which the rewrite rightly ignores. Both now share one walk. The same tester showed that the order of a user's function and of `UNION ALL` was still lost, so those count as ordered too.
