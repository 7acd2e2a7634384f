# Row-level transactions

## Problem

A transaction kept its writes in an overlay of pages, so any other commit made it run its statements again. That joined
old ids and times with new rows, gave functions no snapshot of their own, and ran each interactive payment twice.
`crates/transaction` keeps rows instead, and validates what was read.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Large transactions | Move one table's writes to a private draft of pages, and start a new write set. Open cursors and savepoints keep the old one | Running the statement again pinned, which is impossible once its rows have left. Pinning all tables, which needed a separate mechanism for the first few statements |
| Row ids | Final at the insert, from a counter per table | Provisional ids, which would change beneath a cursor at that move |
| Index keys | Callbacks in the table's schema | Keys passed with each write: increments, validation and concurrent index builds need keys outside any statement |
| History overflow | Repeat the read in the snapshot and in the newest state | Conflicts per table, which fail a slow client that holds its row locks |
| Schema changes after a freeze | Read only the redefined tables from the newer commit, and validate | 40001 for every payment that is open during a migration |
| Readers | Keep their first snapshot until they lock something | Advancing whenever nothing conflicts, which is serializable but unlike `REPEATABLE READ` |

## The model

`crates/transaction/tests/rules` runs small programs on the real crate, in every order of their statements, commits and
lock waits, with filters, upserts, deferred triggers and job queues. A serializable one must equal a serial execution and keep the workload's invariant,
also without a history and with every write pinning its table.

It confirmed one hole in the rule that the first id freezes the snapshot. A ledger that finds its newest entry with
`id < $own` reads a range that excludes the later entry, so nothing conflicts: 30 of 70 schedules lost a posting. The
later transaction, however, has read a range that contains the earlier one's row. A frozen transaction therefore also
fails if it and a later commit have both searched and written a table, and that commit has missed one of its rows.
Without the condition that both search, the producer of a job would fail whenever a worker has found the queue empty.

A simulated cell found a second fault. A waiter compared its row with the snapshot's version, so a credit and an equal
debit caused no restart, but then failed validation. The lock now consults the same history as validation.

`SKIP LOCKED` is not serializable in commit order, and its workload checks only the invariant.

## Reads that cannot change a result

Replay compared results, so it accepted any commit that left them unchanged. Validation of ranges and filters alone
failed more transactions: ledgers that had locked their account first, and workers without an index on their order.

| Shape | Now | Rejected |
|---|---|---|
| A hash join or a hashed look-up | The scan's filter gains the hashes of the keys that the other side had, up to 128 | Narrowing both sides, which misses a commit that adds a matching row to each |
| A sort below `LIMIT` | It gains the last returned key | Ignoring new ties everywhere. A ledger test then accepted a posting behind an equal position, so only `SKIP LOCKED` ignores them |
| A comparison with a subquery or a stable call | The operand is bound after the first matching row | Binding at the start, which evaluates, and so may fail or freeze, what the query would not |

A filter matches all rows until its operator has finished, because a suspended scan can be validated. Merge joins,
`min` and `max` without an index, and a search without any match are not narrowed in this way.

## Faults that the engine's tests found

- A frozen transaction could lock a row without using its changed column, read the old value under that lock, and commit
  without writes. Serializable, but not what a lock promises. Its statements now validate that table at once.
- `SELECT now()` begins no command, so it froze the snapshot before an earlier increment had become exclusive.
- A skipped row stayed ignored after its deletion, also when another row got its id.
- Waiting for the source of a table copy stays: without it the copy is safe, but fails under any load.

## Faults that an independent tester (a model) found

- A rollback released the keys of a concurrently built unique index, which the transaction had checked only once.
- An update overwrote a pending increment of its own trigger.
- DDL that changed no row was no conflict, although readers hold no table lock. Validation now compares the names of
  the used columns in both catalogs. It does not record which views or functions ran, so a change of any one conflicts.

## The cost of exclusive locks after an increment

pgbench inserts its history row after the increments, which makes their locks exclusive. With 32 clients, 4 branches
and a busy machine, three alternating runs gave these rates per second:

| | Default level | `READ COMMITTED` |
|---|---|---|
| Replay | 446, 612, 313 | 104, 117, 102 |
| Row transactions | 175, 219, 195 | 152, 258, 206 |

Replay kept the locks shared across an insert without a key. Here that insert's `now()` would freeze the snapshot before
the lock, so a later read of the balance would fail instead of waiting.

| Option | Verdict |
|---|---|
| Share across any `INSERT ... VALUES` | A key lock then comes before the row's exclusive lock, which adds deadlocks that PostgreSQL lacks |
| Share across an insert without keys, and always let `now()` freeze | A ledger that reads after its insert gets 40001 under any contention |
| The same, but `now()` freezes only after 32 such transactions have ended there, and until one continues | Chosen. The rule model finds no wait for final appends, no abort before the count is reached, and only serial outcomes after it |
| Keep the lock, and send the insert's tag without waiting for a quorum | Not built. Each holder still keeps the row for one round trip |

## A rescan and a third state

A foreign key's check reads the newest state. After a history overflow, the rescan compared only the snapshot with the state
at the commit, so it missed a parent that was deleted before the check and inserted again after it. A seed of the simulated
cell found that. Failing each such read whose table has changed since was correct, but also failed a load whose parents'
table only gained rows. A rescan now also suffices for a read of unique keys in a table that has lost none. In the remaining
cases the transaction gets 40001. Keeping each observed state open would avoid that, at the cost of its pages; it was not built.

## Pins after a takeover

A statement with 20,000 locks pinned its table and stopped the writers of the tables that it read, while it fetched their
pages. After 10 s it lost them and got 40001. Replay had run such a statement once without the pin, to fetch its pages.
A statement cannot run twice now, so in the first minute it continues with row locks. One with 16 MiB of writes still pins,
because it must move them to its draft.
