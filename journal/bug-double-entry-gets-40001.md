# Transfers beside an upsert or a grouped sum got 40001 without a conflict

**Found by** the independent tester of clients (a model). Release 4ea0cca commits these transfers.

**Symptom.** A transfer that locks its accounts by key failed behind a later one, if it began with an `ON CONFLICT` on an
existing row of a table with a serial id, or if it returned `account_id, sum(amount)` for its accounts.

**Cause.** The id that the conflict had discarded counted as an early value that only the accounts could store. The
returned `account_id` counted as a possible position.

**Fix.** A source counts only if one of its values was not discarded, or the transaction has read a sequence. A group key
does not count if the query lists its values, because one query for each value shows the same.

**Not fixed.** A transfer that joins its own entries to its accounts, and returns columns of them, still fails
(`locked_transfers_get_40001.py`). Ignoring a scan that finds only the transaction's own rows would lose a posting of a
ledger in two tables, of which one has no other row yet.

**Tests.** `id_that_a_conflict_has_discarded_orders_no_row` and `sums_by_listed_wallets_order_no_row`.
