# Making a repeated statement equal to one execution

## Problem

The engine runs a statement again when it locks something that changed after its snapshot, and it
moves a large transaction to the database lock. Both lost data.

- At READ COMMITTED, `COPY 50000` beside six small writers stored 49,999 rows. The database lock was
  granted while the statement was suspended. `is_exclusive()` then turned off row locks and the
  recording of writes, although the snapshot was behind the head, and the next rebase dropped or
  overwrote rows. A second predicate, `is_pinned_at`, was right, and each caller chose between them.
- Each kind of effect had its own rule for a discarded run, or none. Deferred triggers were truncated
  to a count, which cannot bring back the ones that `SET CONSTRAINTS` has consumed. Recorded `nextval`
  results were reused by position, so a version column went backwards.

Scripts of interleaved sessions with PostgreSQL's answers showed the extent: the old code failed 33 of
the first 40.

## The locking mode

Using the right predicate at the two faulty places made the known cases pass, but left the choice to
every later caller. `LockingMode` replaces both predicates. A grant no longer changes anything: a `Queued`
transaction works like an `Optimistic` one until it calls `try_pin` with a snapshot that is the head.
Locks per table can later replace what `Queued` waits for without touching that rule.

## Effects

`Effects` owns all that a run does outside its overlay. Each kind needed a choice between waiting for
the end of the run and being undone.

| Effect | Choice | Counterexample to the other choice |
|---|---|---|
| Rows, notices | Wait | The client cannot forget them. |
| Deferred checks and triggers, constraint modes | Undo, by restoring a clone | A list that is copied for each run makes `COPY` quadratic, so the events are in a persistent list. |
| Settings, `currval` | Undo | The run reads them back. No other session sees them. |
| `nextval` | Take new values in each run; return the old ones if no other session has a later one | Reuse stores a value from before the wait. Never returning them leaves a gap for an insert that merely waited for its parent, where PostgreSQL has none. |
| `setval` | Wait, on a private position | Another session takes 501 after `setval(500)`, the next run sets 500 again, and 501 repeats. |
| Release of an earlier advisory lock | Wait | Another session holds the lock when the run is discarded. |
| Acquired locks | Keep for the next run; release before any wait and at the end | Releasing them at once loses the position in the queue. Keeping them to the end of the transaction blocks on keys that no statement wrote. |

A waiting `setval` is not enough by itself. `setval(s, nextval(s) + 9)` reserves a block, and another
session could take a value inside it before the run ends. A run whose sequence has moved is therefore
stale too.

The server's restart of a whole transaction had the same fault one level up, and uses the same undo
log. It refuses to restart only if another session may have acted on a `setval` or on a release.

## A stale run must not wait

A stale run goes on, to collect locks for the next one. It used to wait for them too, so a function that
followed an outdated pointer waited for a row that PostgreSQL never touches. It now stops at the
first lock that is not free.

That costs one run for each contended row. Under the limit of four attempts, an update of six busy
rows would have taken the database lock. An attempt that gets further than all earlier ones counts as an
eighth.

## Sequences and DDL

`nextval` took no lock, so two sessions got the same value beside an open `RESTART`. None of the
rejected options was built.

- A lock per sequence, held to the end of the transaction, deadlocks where PostgreSQL does not:
  `SELECT nextval` then `INSERT` takes it before the database lock, and DDL takes it after.
- Waiting for that lock without holding it lets `RESTART` pass between two calls of one transaction.
- Chosen: `nextval` and `setval` are writes, and share the database lock. They also wait for unrelated
  DDL, like every other write, until locks are per table.

## Keys that an update removes

An update that took a row out of a partial unique index held a lock for which inserts did not wait.
The first fix compared the old and new keys, and gave such an update its own mode. Then 1,200 random
interleavings of two sessions were compared with PostgreSQL step by step. In 89 of the 100 that differed,
PostgreSQL's insert waited for an update of the row that had its key. It waits for every update, which
is also simpler, so the comparison of keys was removed, and `FOR NO KEY UPDATE` got the extra mode instead.
A blind update changes no unique index, and delays no insert.

## Long lock queues

Each waiter searched the wait-for graph every 640 ms, and the graph had an edge between every two
waiters of a row: 1.8 million edges for 1,900 waiters. Searching only once per wait was rejected,
because a cycle through the order of a queue can become breakable only when an unrelated holder leaves.

The search now ignores earlier waiters while a holder blocks the request, and otherwise follows one. A
deadlock leaves every member an edge, so a cycle remains. The search of one of 1,900 waiters visits 2
owners (`cargo test -p celldb-engine locks::`), and is skipped if the graph has not changed. A release
grants in one pass over the queue.

## Evidence

The scripts are in `crates/session/tests/simulated_cell/interleavings`. They run on virtual time at
both isolation levels, and `tests/differential/check_interleavings.py` checks them on PostgreSQL.
