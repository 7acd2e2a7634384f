# `currval` after a joined subquery had the last row's value

**Found by** the independent tester of SQL answers (a model).

**Symptom.** `INSERT INTO invoices SELECT number FROM (SELECT id, nextval('ids') AS number FROM orders) n LEFT JOIN discounts USING (id)` stored `INV-3` three times through a default with `currval`. It had been refused before.

**Cause.** A [check at run time](bug-currval-after-with-query-is-wrong.md) had replaced the static guard. It does not see a subquery that SQLite materializes before the first row.

**Fix.** The guard is back for each `nextval` that has not become a late output, and now covers `VALUES`.

**Cost.** As before its removal, it also refuses a source that PostgreSQL sorts or hashes after `nextval`, and whose rows all get the last value there.

**Test.** `refuses_currval_that_would_have_the_value_of_a_later_row`.
