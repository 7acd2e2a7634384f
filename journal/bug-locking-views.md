# A view or subquery with FOR UPDATE locked too much, and failed its caller

**Found by** the independent tester of locks (a model).

**Symptom.** `SELECT ... FROM (SELECT * FROM accounts FOR UPDATE SKIP LOCKED) s WHERE id = 1` locked every row, so the same
query for another id found none. A function that read such a view got 40001 at `READ COMMITTED`.

**Cause.** The lock call is volatile, so SQLite moved no condition below it. The search for functions that may lock
followed the objects of a view, and ignored its own locking clause.

**Fix.** The binder copies each condition that refers only to such a subquery below its locks, unless a `LIMIT` is between.
The search reads the view's locking clauses.

It also copies join conditions, the `WHERE` of `UPDATE ... FROM` and `DELETE ... USING`, and the constants that equalities imply
(`join_condition_restricts_the_locks_of_a_subquery`). A comparison with the rows of another item restricts no lock.

**Tests.** `outer_condition_restricts_the_locks_of_a_subquery_or_a_view`, `function_that_reads_a_locking_view_runs_again_after_its_first_row`.
