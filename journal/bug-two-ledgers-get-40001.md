# A transfer between two ledgers gets 40001 without a conflict

**Found by** the independent tester of the rule for [early values](bug-rebase-keeps-old-sequence-value.md) (a model).

**Symptom.** A transfer inserts its payment, locks two accounts, reads the newest entry of each with `SELECT *`, and
stores the payment's id in two new entries. It fails if a later payment has committed first (`two_ledgers_get_40001.py`).

**Cause.** It obtains `payment_id` from two rows, and stores an early value in that column.

**Not fixed.** A ledger that alternates between two accounts sends the same queries, and continues from the row with the
higher `payment_id`. Exempting the rows of sorted searches with `LIMIT 1` would make it lose a posting.

**More forms.** The same holds if the client obtains only the two balances, because any column that it computes may
hold the early value. The forms in which the server computes them are [fixed](bug-running-balances-get-40001.md).

A locking search by a column that is not unique also fails (`locked_transfers_get_40001.py`). An attempt counted the
rows that it locks, and treated one row like `LIMIT 1`. That passed all tests, and was withdrawn: a client that runs
`SELECT * FROM state FOR UPDATE` and compares `last_id` with its early id would again skip its credit, and it sends the
same statements as a debit of one wallet.
