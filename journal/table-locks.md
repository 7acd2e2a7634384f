# Maintenance beside payments

## Problem

DDL, `DO`, `LOCK TABLE` and every large transaction took one lock for the whole database. An index build
on 3 million rows stalled payments for 4.25 s, against PostgreSQL's 0.06 s. In a fault test, one bulk
transaction on a cold cache kept all small writes of its database waiting for 37 s after a takeover.

Finer locks alone do not help. An overlay of pages commits only on the head, and any two writers change
the same free list. The lock was what kept the head still.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Replay the large transaction at its commit, with other commits stopped | The stall is as long as the work. |
| Renumber its new pages at the commit, as SQLite's `BEGIN CONCURRENT` does | Staged pages are already in the log under their numbers. |
| Give it a distant range of page numbers | Page files, moves and backups expect a dense file. |
| Leave its pages in the free list, and hide them from the others by a lower count | SQLite starts a new list when the count is 0, and so loses the hidden part. |
| Build an index in small transactions, as a partial index with a moving bound | It helps only indexes. With random keys, each row costs a fetch and a page delta. A takeover leaves half an object. |
| **Reserve pages, and show them to SQLite as an endless free list** | Chosen. |

A reservation is a small commit, recorded in bytes of the first page that SQLite ignores. No format
changes. An abandoned reservation returns to the free list by a change of two pages, whatever its size.
A new page is logged twice, first as zeros.

There is one reserved list, so one transaction is pinned at a time. The catalog has one counter for ids
and one hash, so concurrent DDL would need a merge of its own.

## What needed care

- **A free page may be in use in the transaction's own snapshot**, when it reads a table that others
  keep changing. One page number would then mean two pages. Only trunks that have not changed since
  that snapshot are reserved.
- **Locking every table that the transaction has used was not enough.** The fault test's bulk
  transactions first update one row of the busy table, as a job that records its progress does. Leading
  statements that share no table with the later ones now keep their row locks, and run again at the
  commit. Two layers of overlay would cover any order of statements, but need a second allocator and
  a way to move a table between the layers under open savepoints.
- **Escalation deadlocks where PostgreSQL does not**: the bulk write needs a second table, whose writer
  waits for the first. That writer's share of the pages is revoked instead, and the bulk write respects
  its row locks. A deadlock remains only if it needs one of those rows.
- **An overtaken transaction took the database lock too**, and so waited for every idle writer, with
  all new ones behind it. It now stops only commits, and lets go before any wait for another session.
- **The server-side retry still took the database lock.** The independent check found small writes
  stalled for 35 to 60 s beside a bulk load of another table: one retry held that lock while it waited
  for the load's share of the busy table. The first guesses, the prefix and admission, did not explain
  why the stalls began with a transaction that reads and then writes in one request. A retry now gives
  the lock up after a short wait, and skips it beside a pinned transaction. Never taking it would let a
  slow transaction conflict for ever, so the 17th attempt waits.
- **A long statement was always stale**, because the record of recent commits forgets all after 4,096
  locks. A lock that was held before the snapshot needs no such check.

## Concurrent index builds

SQLite builds the index on a snapshot. Each commit's row locks and inserted rows say what has changed
since, so payments record nothing more. The entries of those rows are replaced through an imposter
table, in rounds that shrink. The last round stops the table's commits, but waits for no open writer:
one that commits later rebases on the new schema, and SQLite then maintains the index for it.

## What the random test found

- A writer whose wait to regain a revoked table ended in a deadlock forgot the revocation, committed,
  and had its row overwritten by the pinned transaction. The default seeds missed it, and seed 101 showed it.
- A serializable transaction read a newly locked table on a version on which its postponed first
  statements had other results. It could not have committed, but had shown its client two versions. Those
  statements are now checked whenever it locks a further table.
- Two waiting DDL statements passed the maintenance lock to each other for ever.
