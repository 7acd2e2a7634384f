# A posting that calls `nextval` in its select list gets 40001

**Found by** the independent tester of the last fixes (a model). **Not fixed.** The last release commits it.

**Symptom.** A transaction inserts a payment, locks the account, and runs
`INSERT INTO entries (id, ..) SELECT nextval('entries_id_seq'), .. FROM entries WHERE account = 1 ORDER BY id DESC LIMIT 1`.
It gets 40001 if a later payment has committed before the lock.

**Probable cause**, from reading the code. `list_value_sources` and `find_columns_without_next_value` inspect the row of
`InsertSource::Query`. A default is a call in that row, but a select-list item is only a reference to the query's output.
`id` then counts as holding the value of any source, including the payment's early id, and the scan has no
`position_source`. A fix would resolve such references in both functions. None was attempted.

**Workaround.** Omit the column, so that its default calls `nextval`.
