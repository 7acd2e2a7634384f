# One rule for sequence values and times

## Problem

A serializable transaction obtains its ids and times before its commit, and a rebase then shows it newer rows. Five
rules with ten exceptions decided from the shape of its SQL whether that could misorder a ledger. An independent tester
(a model) still lost a posting in two locked slots, and skipped credits with four forms of a guard.

`bug-locked-slots-lose-posting.md` shows why no sixth rule helps: a transfer and that ledger send the same statements.
The project had promised both that the first never gets 40001 and that the second loses nothing.

## Options

| Option | Result |
|---|---|
| Keep both promises | Impossible |
| Default to `READ COMMITTED` | PostgreSQL's default loses the same posting, and existing databases would lose updates |
| Fail on any later row | Also fails a payment that reads only the merchant's name while others credit it |
| Fail on a later *column* | Chosen |

The chosen rule deletes the analysis of guards, sort keys, sums and stored columns, and the trial that moved `now()`.
An update that assigns a constant no longer shares its lock: assigning counts as reading, so the second of two such
updates would fail where waiting lets it commit.

The engine's tests of the dropped promise now repeat their schedules on PostgreSQL at `SERIALIZABLE`
(`compare_with_postgres`), which gives 40001 for the same ones.

## What failed

- Skipping locking scans in a replay, because their rows are locked. A subquery with `ORDER BY ... LIMIT 1 FOR SHARE`
  locks another row in the replay, and committed behind a later posting with an equal balance.
- The rule alone does not cover `WHERE position < $own`, whose bound hides exactly the later rows. The check for rows
  beyond a bound therefore stays.
