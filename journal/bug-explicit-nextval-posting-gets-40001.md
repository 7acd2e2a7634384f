# A posting that called `nextval` in its select list got 40001

**Found by** the independent tester of transactions (a model). 4ea0cca commits it.

**Symptom.** A transaction inserted a payment, locked the account, and ran
`INSERT INTO entries (id, ..) SELECT nextval('entries_id_seq'), .. FROM entries WHERE account = 1 ORDER BY id DESC LIMIT 1`.
It got 40001 if a later payment had committed before the lock. So did a ledger that selects and sorts by `now()`,
and the second posting of a transfer. With a column default, they committed.

**Cause.** `list_value_sources` and `find_columns_without_next_value` inspected the row of `InsertSource::Query`. A default
is a call in that row, but a select-list item is only a reference to the query's output. `id` then counted as holding the
value of any source, including the payment's early id. The binder also moves the scan below a volatile output into a
subquery, which `hides_read_rows` did not recognize as a single scan.

**Fix.** `list_inserted_rows` replaces such a reference with the call, through casts, subqueries in `FROM`, `VALUES` and set
operations whose rows all have the same call. `reads_single_table` accepts the binder's subquery.

**Still conservative.** An output that computes with the call, such as `nextval(..) + 1`, counts as any source, because a
constant may be an early value. So does a call inside a `WITH` query or a scalar subquery, which the binder may move to a
subplan. Resolving those was not attempted.

**Tests.** `posting_that_calls_nextval_after_its_lock_commits` and
`posting_that_selects_a_time_commits_unless_the_time_is_early` fail without the fix.
`rejects_posting_that_selects_an_early_position` and `rejects_posting_that_calls_nextval_before_its_lock` check that the
same forms lose no posting.
