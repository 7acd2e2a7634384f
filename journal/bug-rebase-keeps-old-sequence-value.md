# A rebase combined old sequence values with newer rows

**Found by** the independent tester of applications (a model).

**Symptom.** A ledger computes each row from the one with the highest id. Two such transactions
overlapped at the default level, and both committed. Withdrawals of 80, 15 and 85 from 100 were all
acknowledged, in spite of `CHECK (balance >= 0)`.

**Cause.** A replay reads the newest rows, but gets the recorded `nextval`, clock and `txid_current`
values, and only the client's output was compared. The transaction with id 2 read the row with id 3,
and no later transaction read its balance.

**Fix.** Each statement whose writes can depend on rows that its result does not show records a hash
of the rows that it has written. Once the transaction has obtained a sequence value, a time or its
id, a replay with another hash gives 40001. Its writes are then right both on the snapshot under which
it took those values, and at its commit. Provisional rowids are left out of the hash.

Blind locks become ordinary ones before such a value is taken, so that `UPDATE accounts` followed by
the insert queues as in PostgreSQL.

**Failed attempt.** The first version stored the new hash before it failed. After `ROLLBACK TO`, the next
replay matched that hash and committed. The new workload of the concurrency test found this at seed 138.

**Rejected.** Fresh values in the replay: the client may have seen the old ones, or a value computed
from them. Failing every transaction whose sequence another commit has advanced: no two inserts with
a serial key could overlap.

**The hash was not enough.** A tester of the fix (a model) posted +50 and -50 beside an open withdrawal.
The replay read another row with an equal balance. And if a rebase came between `nextval` and the insert,
there was no earlier write to compare. The compiler therefore lists the scans that look for a table's
newest row, with their equality filters. Just before the commit, one query for each checks that no
row of the transaction sorts before a foreign one of the same partition. Own rows are recognized by the values
that the transaction has obtained, so this also works when it is pinned.

Failing whenever the table has a later insert was rejected: ledgers of different accounts, each under its
own lock, could then never overlap. A callback for each scanned row would be exact, but would change the
plans of all ordered queries.

The same tester found a false 40001: an insert reused the rowid that its statement had deleted, and the
hash took the deletion for that of a provisional row.

**What remains.** An order that the compiler does not see has only the hash: one over an expression or a
`numeric` column, a descending sequence, or a sort in the client.

**Cost.** Such statements read their rows back. Plain inserts, and updates without subqueries or
functions, do not. Interactive transactions can get 40001 where they committed a value from a newer
snapshot. An insert with a serial key after a credit makes that credit exclusive.

**Tests.** `ordered_inputs` in the engine's `transactions` suite, and
`passes_seeds_with_writes_that_no_answer_shows`, which failed at its first seed without the fix.

**False conflicts of the order check.** It tells own rows from others by their values. The independent tester of that change (a model) got 40001 for a transfer that locks `WHERE id IN (...) ORDER BY id`, and even in a lone session. The check now skips such a lock order, and a table that no commit has changed since the transaction began. `transfer_that_locks_its_accounts_in_order_commits_beside_others` and `takes_no_own_row_for_that_of_a_concurrent_commit` show it. Other false conflicts remain, and so do ledgers whose order the check does not recognize; both are among the README's known issues.
