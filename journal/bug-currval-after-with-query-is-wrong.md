# `currval` after a `WITH` query had the last row's value

**Found by** the independent tester of clients (a model).

**Symptom.** `WITH paid AS (INSERT INTO payments ... RETURNING amount) INSERT INTO entries SELECT amount, currval('payments_id_seq') FROM paid` stored 3, 3, 3, and PostgreSQL 1, 2, 3.

**Cause.** The guard compared the text of `nextval` and `currval` calls in one `INSERT`. It missed `WITH` queries and computed sequence names.

**Fix.** The [check at run time](bug-trigger-reads-setting-of-later-row.md) gives 0A000. The guard [is still needed](bug-currval-of-joined-subquery-is-wrong.md) for subqueries.

**Test.** `refuses_currval_of_a_later_row_of_a_with_query`.
