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
there was no earlier write to compare.

**Second failed attempt: a list of query shapes.** The compiler listed the scans that look for a table's newest
row, and the commit compared the values of their ordering column. Testers (models) lost postings with every shape
that was not listed: an expression, a `numeric` or rounded column, a descending sequence, a join, `DISTINCT ON`,
`UNION ALL`. It also gave 40001 without a conflict, because it told own rows from others by their values.

**Fix.** No value of a row is compared any more, and an unknown form of query counts as a conflict.

- Each commit publishes when it last called each source, and the rowids that it wrote. A rebase collects the
  commits that called a source after this transaction's first call.
- Every occurrence of a table is a scan, unless it is a look-up by a unique key. If such commits have written
  its table, a probe asks SQLite whether one of their rows meets the scan's conditions, with the joined and outer
  tables. A locking scan needs no probe, because its locks show what it has read, also under a `LIMIT`.
- `now()` moves with the snapshot until its first use, and a discarded run gives up its transaction id. Without
  that, each waiter for an account's lock whose row has a `created_at` would fail.
- The input `'now'` of a parameter or a `COPY` counts as a call of `now()`.
- A statement that saw the later row in its first run has queued. It fails only if a column by which it may order
  can hold the early value, so an idempotency key with a time can still precede the lock.

**Rejected.** Failing whenever the table has a later insert: ledgers of different accounts could never overlap.
A callback for each scanned row: it changes all plans, and a scan without an index visits all accounts.
Failing a plain insert behind a later row that another transaction has computed: PostgreSQL allows that at
`SERIALIZABLE`, and inserts with a serial key must not fail.

The same tester found a false 40001: an insert reused the rowid that its statement had deleted, and the
hash took the deletion for that of a provisional row.

**Cost.** Such statements read their rows back. Plain inserts, and updates without subqueries or
functions, do not. Interactive transactions can get 40001 where they committed a value from a newer
snapshot. An insert with a serial key after a credit makes that credit exclusive. Each plan keeps a copy of its scans'
conditions. A condition that a probe cannot use, such as one with `current_setting`, makes other accounts conflict.
`now()` can be later than in PostgreSQL.

**Tests.** `ordered_inputs` in the engine's `transactions` suite, `passes_seeds_with_writes_that_no_answer_shows`,
and `each_posting_continues_the_previous_one`, which draws the ordering value and the query. With the list of shapes, it
failed at its third seed.

**Gaps that a tester of this change (a model) found.** A bound such as `id < NEW.id` or `created_at <= now()` hid exactly the later
rows, so an inequality without a constant now orders its column and restricts no probe. A serial column can hold another
sequence's values, so it counts as its own only if the row's writer has called that. Payments that find their account by an
unrecognized form of key got 40001, so an increment is no longer taken for a position.

**Gaps that a review (by a model) found.** Two more ledgers lost a posting: one ordered the rows of `id IN (SELECT id ...)` by
time, and passed as a look-up; one had its own id as a constant bound in the statement's text. A subquery now gives keys only if
it is a look-up itself. A constant bound on a serial or time column adds a scan without it, for the commits that are later
in that column's source. A variable bound also made a locking search count as unlocked, which put it under the 5 s limit.

Payments with a computed balance or `MERGE` got 40001. `key_lookup.rs` now follows keys through `OR`, joins, `VALUES`, `WITH`, and
partial and expression indexes. A blind `updated_at = now()` fixed the time before the queue. Nobody has seen that value, so it
now moves in the rebase that follows the upgrade of the blind locks. Making such updates exclusive would have queued every hot row.

**Failed attempt.** With every join by key as a plain look-up, a ledger whose account row stores the ids of its entries lost a posting
(`rejects_posting_that_orders_the_rows_whose_keys_another_row_stores`). Such a look-up is now probed, and counts beside an insert into its table.

**Cost.** `id IN (search)` is a search, so it can get 40001 like the same join.

**What remains.** These are not checked, by the code: a constant bound on a column that is neither serial nor a time; positions that an `UPDATE`
assigns to rows whose keys another row stores; and a client that finds ids in one statement, fetches them by key in another, and orders them by a column with another source.
An `UPDATE` that joins a locking `WITH` query by key, and compares the balance that it assigns, still gets 40001. The cause is not traced.

**Tests.** `payment_that_finds_its_account_by_any_unique_key_commits`, `search_that_resembles_a_lookup_by_key_is_checked`,
`rejects_posting_that_orders_the_rows_whose_keys_a_subquery_has_found`, `rejects_posting_whose_client_writes_its_position_as_a_constant_bound`,
`posting_queues_behind_a_blind_update_that_has_stored_an_unseen_time`.

## The check was still a list of patterns

**Found by** a generator of ledgers, written by a model from the three suspicions above. It draws the position, how it reaches the row,
the layout and the query, runs three clients on virtual time, and compares the chain of balances with the commit order. 63 of its first 400
seeds lost a posting. Beside the suspected forms, it found `UPDATE ... RETURNING` as the search, a bound inside a function or `NOT`, and
postings that alternate between two tables.

**Cause.** Three parts assumed the harmless case: a look-up was no read, a condition restricted the probe unless it looked like a bound, and a
column held only the source that its type or its sequence suggested. A commit that had not called a source itself was never later.

**Fix.** Each default is now the conservative one, and `later_reads.rs` states the exceptions.

- The compiler says what a write may store, instead of guessing what a column holds. Only an expression of source calls has known sources.
- Only equality and comparisons with zero leave a condition in the probe. Any other test adds a probe without it, which counts if the
  transaction writes the tested column.
- Look-ups record their rows, and the commit decides with its locks and inserts.
- A commit without a call is later if anybody has called the source before it.
- A transaction that the session can repeat needs no exception, so it runs again after any read of a later row.
- A rebase for a statement first tries the history with `now()` at the new snapshot, and returns to the old time if a result differs.
  This replaces the special case for blind updates, and most waiters then have no early time at all.

The `UPDATE` beside a locking `WITH` query got 40001 because that query becomes a subplan, which the key analysis did not follow.

**No fix for one form.** A transaction obtains a value, waits, locks rows by key, and overwrites one. If the client has compared their positions, it is a
ledger in fixed slots. If not, it is a transfer that sets `updated_at`, which is promised to commit. The server receives the same statements, and
the client has seen the value, so it cannot be replaced (`locked_slots_lose_posting.py`). Likewise, a payment that only reads its locked account
can store a running balance under an early id.

**Rejected.** New sequence values in such a rebase: each wait would leave a gap, and most clients read their id at once.

**Cost.** A look-up without a lock runs a probe if later commits have written its table. A transaction that has seen its time replays once more
at its first wait. Pipelined payments that take an id before they wait for a row that they read run twice. An interactive transaction with
an early value now also gets 40001 if it obtains several rows of a table that it inserts into, of which one is later.

**Tests.** `generated_ledgers_equal_a_serial_execution` (5,000 seeds passed once; CI runs 400), `a_request_that_has_read_a_row_with_a_later_id_runs_again_with_a_new_one`,
and the last four of `ordered_inputs`.

## Transfers that sort their locks

**Found by** the independent tester of that fix (a model). A transfer with `ORDER BY id FOR UPDATE` got 40001 if its table had any `BEFORE UPDATE` trigger, or if an ORM assigned the unchanged sort key.

**Cause.** A `BEFORE` trigger counted as writing every column, and every sort key counted as an order that the client did not know.

**Fix.** A trigger writes the fields that its body assigns, which the row writer already relies on. A look-up's sort by a column whose values it lists counts as returning that column, because the client could sort those values itself.

**Test.** `sorted_locks_conflict_only_with_a_write_that_may_change_an_unknown_order`.

## Repetitions that stalled other writers

**Found by** the same tester. Beside one unrelated open writer, payments in one round trip fell from 1,793 to 73 in 5 s.

**Cause.** Each repetition for an early value queued all writers behind the database lock, timed out on the open writer, and then took its id before its row lock again.

**Fix.** It takes the row locks of the failed attempt before it obtains any value, as optional locks that a deadlock revokes, and no database lock. If it fails that way too, or has no or over 256 row locks, the next attempt requests the database lock as before.

**Rejected.** Repeating only the first attempt: the second could then commit the order that the rule exists to prevent.

**Test.** `a_request_that_runs_again_for_an_early_id_waits_only_for_its_rows`.

## The replay with a later `now()`

**Found by** the same tester. Withdrawals of 15, 80 and 85 from 100 all committed. In other runs the replay caused 40P01, or kept a job locked that its worker had not claimed.

**Cause.** With the later time, the replay waited for rows that the client had never asked for, and kept their locks. After such a wait it took a new snapshot with the time still moved, dropped the commits in between as not later, and then returned to the old time. A query that it had run also counted as validated for the old time, under which its rows were later ones.

**Fix.** The trial is one attempt that waits for no lock. Unless it succeeds, the old time returns before the next snapshot, its locks go with the statement's discarded ones, and every query runs again.

**Tests.** The three `replay_with_a_later_time_` tests of `ordered_inputs`.

The same tester found [an order through a sum or a join](bug-indirect-order-loses-posting.md) and
[a needless 40001](bug-two-ledgers-get-40001.md). The ledger in fixed slots has [its own entry](bug-locked-slots-lose-posting.md).
