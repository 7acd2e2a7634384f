# A transfer between two ledgers gets 40001 without a conflict

**Found by** the independent tester of the rule for [early values](bug-rebase-keeps-old-sequence-value.md) (a model).

**Symptom.** A transfer inserts its payment, locks two accounts, reads the newest entry of each with `SELECT *`, and
stores the payment's id in two new entries. It fails if a later payment has committed first (`two_ledgers_get_40001.py`).

**Cause.** It obtains `payment_id` from two rows, and stores an early value in that column.

**Not fixed.** A ledger that alternates between two accounts sends the same queries, and continues from the row with the
higher `payment_id`. Exempting the rows of sorted searches with `LIMIT 1` would make it lose a posting.

**More forms.** Another tester (a model) showed that two returned balances suffice, because any computed column may
hold the early value. So does a locking search by a column that is not unique. And only the first value of a source is
compared, although the second entry gets a new id after its account's lock (`locked_transfers_get_40001.py`).
