# An idempotent payment under a limit was refused

**Found by** the independent tester of clients (a model). 4ea0cca accepted it.

**Symptom.** A `WITH` query that pays for the row of `INSERT ... ON CONFLICT DO NOTHING RETURNING` got 0A000 if the main query was a `UNION ALL` with `LIMIT 1`.

**Cause.** The check of call counts assumed that the insert may return many rows, of which the limit could skip some.

**Fix.** An insert of one `VALUES` row returns at most one row.

**Open.** If such a one-row subquery is joined with a table that has no matching row, its function may not run, although PostgreSQL's plan runs it. That is the same without `LIMIT`.

**Test.** `idempotent_payment_under_a_limit_debits_once`.
