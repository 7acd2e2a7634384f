# A stable function missed the commit of the lock holder

**Found by** the independent tester of transactions (a model).

**Symptom.** At `READ COMMITTED`, a volatile function took an advisory lock and read the balance through a `STABLE` function. Two concurrent withdrawals of 100 from 100 both committed. In a variant, a handler caught 23503 for a parent row that the lock's holder had committed.

**Cause.** The interpreter asked for a new snapshot only if the innermost function was volatile. In PostgreSQL, a stable function uses the snapshot of the statement that calls it, which is new if a volatile function runs that statement. A constraint violation made the statement run again only if it ended the statement.

**Fix.** The connection records whether any running call is volatile, and every table read below such a call asks for a new snapshot. So does a handler that catches 23503, the one violation that no lock protects.

Asking before every statement of a volatile function was rejected: after `pg_sleep` the request can end in 0A000, which would have refused plain inserts that are right.

**Tests.** `stable_function_sees_commit_of_lock_holder_that_its_caller_waited_for` and `handler_catches_no_violation_that_lock_holder_has_removed`, in the engine's `transactions` suite.
