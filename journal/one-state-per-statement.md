# One state per statement

## Problem

A serializable transaction's snapshot moved unless a recorded scan objected. Testers (models) found nine ways to learn something without such a scan: system catalogs, pruned partitions, cursors before their first fetch, policies, privileges, the feed's position, and transactions without a read set. Each gave a wrong answer, and four lost data.

## Decision

The default is reversed. Any query fixes the snapshot. A transaction with a read set and a lock may still advance, and validates these first:

| Recorded | Where | Compared |
|---|---|---|
| Scans | `Cursor` | Against the history, or by a rescan from the snapshot that the scan has used |
| The objects that a statement names, and its tables | `PlanRun::start`, also for nested statements and `DECLARE` | By kind of object, in `has_equal_definitions` |
| System relations, catalog functions, casts to and from `regclass`, enum labels | `Callee` | By repeating the query in both catalogs |
| An error in binding | The session, and the compiler of function bodies | Any DDL on a permanent object conflicts |
| The feed's position, `pg_current_snapshot` | Not recorded | They freeze the snapshot |

A statement or a cursor can outlive the catalog that it began with. The transaction then keeps that catalog, and compares it with its own after each statement until no command is open.

## Options that were not chosen

None was built, so there are no timings.

| Option | Why not |
|---|---|
| Never advance the snapshot | A transaction that locks an account and then reads it would get 40001 whenever it had waited |
| No advance while a cursor is open | The same for each job that updates the rows that it fetches. It was built for readers, which must not fail, and an independent tester (a model) then got a stale balance after an advisory lock, and 40001. A reader now stays only if an open cursor calls a function, or after DDL or a change of a table that such a cursor reads. Counting all its earlier statements instead still gave 40001 to a job that had read another row of the locked account's table |
| A catalog read conflicts with all DDL | A migration tool that looks for its own table, takes an advisory lock and then reads that table would fail whenever it had waited for another run. Such tools do not retry |
| Restart a statement at any DDL | Temporary tables of other sessions would restart long blocks without end |

## What the random test found

`passes_seeds_with_catalog_reads_cursors_and_policy_changes` failed 5 of its 60 seeds on the first version, which had passed the targeted tests for cursors and read-only transactions.

| Seeds | Cause |
|---|---|
| 2 | A restart forgot the catalog of an open cursor, so an exchange of two names was no conflict |
| 1 | A read-only transaction whose temporary table had moved to the draft took its catalog from that draft, which lies on the newest commit |
| 1 | A reader got 40001 at its commit. Validation had left the versions of an unchanged table's reads behind the snapshot, and later examined those commits again without the history |
| 1 | The checker demanded one state of a writer that had failed |

Seeds 60 to 779 then passed. Reading the binder gave three more ways to change a query's meaning without changing what it has used: a new column under `*`, a table in an earlier schema of the search path, and a new overload. All three now conflict. The path is the session's at the time of validation, so a function's own `search_path` is not covered, and neither is a new function that hides a built-in one.

## Consequences

- After `BEGIN; SELECT 1`, a table that another session creates would have been missing, where it used to be found. A statement that fails to bind therefore tries to advance, with validation, and is compiled again.
- A query that only takes an advisory lock does not fix the snapshot, so a read-only transaction still sees what the previous holder has committed.
