# A model for concurrent transactions

## Problem

Three faults lost or changed data although every test passed: a queued writer that counted as pinned, effects of a discarded run that survived it, and missing locks on keys. Each needed a threshold such as 20,000 locks to be crossed while another commit arrived. The history checkers use one table and default thresholds, so they never got there.

## Options

| Oracle | Problem |
|---|---|
| PostgreSQL, statement by statement | It cannot follow an interleaving at the engine's yields, and its default level differs |
| Invariants such as a constant sum | They miss wrong answers that leave no trace, such as a dropped `ON CONFLICT DO NOTHING` |
| Search for a serial order | Exponential, and `READ COMMITTED` has none |
| Ask the engine for each statement's snapshot | The oracle would trust what it checks |
| A proposed commit order, and a search for each statement's version | Chosen |

Each writer inserts a row into a table without a key, whose physical order proposes the commit order. A wrong proposal can only fail the check. Given the order, the versions of the database are known, and real time leaves each statement a handful of them.

Snapshots alone cannot show a missing lock: an insert that ignores an open update is right on its snapshot. The checker therefore also rejects a statement that begins and ends while another transaction holds a lock that it needs.

Virtual time stands still while any task can run, so requests would never arrive in the middle of a statement. A task advances the clock after a random number of yields.

## Power

Each fix was removed in turn, with the 80 default seeds. The patches are in `crates/simulator/mutations/rules.toml`.

| Removed | Seeds that fail |
|---|---|
| Only a snapshot at the head is pinned | The engine's own assertion fails first |
| A queued writer keeps its history | 1 |
| A discarded run restores deferred checks; settings; advisory locks | 10 each |
| The removal of a partial or expression key is locked | 2 |
| A provisional rowid is not locked | 3 |

## What it found

- **Write skew through `SKIP LOCKED`**, in about one seed of twelve. A replay skipped every row that the first run had not locked, including rows inserted since. A serializable transaction could see an empty queue, and commit after a transaction that had filled it and had not seen the first. A replay now skips only the rows that were locked.
- **`0A000` for a statement that was parsed while `ALTER COLUMN TYPE` committed**, in 12 of 2,000 seeds. A Parse of a write now waits for the DDL. A query takes no lock on its table, so its request runs again instead. One of 4,400 further seeds showed that such a restart began after the Parse.

## Wrong guesses

- A sequence value in a rolled-back savepoint was expected to exceed the row's later value. Only committed values are ordered.
- Three of 4,400 seeds looked like lost rows. The model had explained a `TRUNCATE` on a version from before its wait. Statements without `RETURNING` must lock enough in the model to have one explanation.
