# Roles, privileges and row security

The manual is [docs/roles.md](../docs/roles.md).

## The current role travels with the catalog

Plans, compiled functions and foreign-key queries are cached, and shared by databases with equal catalogs. The options were to check a list of required privileges at each execution, or to bind for one role and to key each cache by it. Policies change the plan anyway, so we bind per role. The role is a part of `SearchPath`, which already reached every binder and keyed every cache, so no cache could be forgotten. The plain owner has `None` there, and skips every check.

A denial is stored in the plan and raised at execution, because PostgreSQL lets a role prepare a statement, or create a view, that it cannot run. `GRANT` changes the catalog, which invalidates plans as any DDL does. The settings `role` and `session_authorization` are validated again at each use, so a revoked membership or a dropped role leaves a session with no privileges.

An object has a `Security` record only if its owner or privileges are not the default. A database without roles has the same catalog bytes as before.

## Hidden rows

A policy becomes one opaque call that a scan tests before any other condition. The alternative, a subquery as a barrier, loses every index on the user's conditions. The price is that index bounds are applied before the policy. They use only built-in comparisons, which raise no error for a stored value. Copies of the policy's conditions are offered to the planner, so an index on the tenant column is used.

The other ways in which a value can leave, and what closes each:

| Way | Rule |
|---|---|
| The `DETAIL` of a violation | Removed unless the role may read those columns of every row |
| Estimates in `EXPLAIN` | Omitted |
| `ON CONFLICT DO UPDATE ... WHERE` | The policy is checked first |
| Increments, which skip the read of the row | Not planned under a policy |
| The first copy of a subscription | `row_security = off` is an error for a filtered role |
| DDL without a check of its own | Every changed object is checked at the statement's end |

## Passwords

| Option | Why not |
|---|---|
| Verifiers in the cell map | It needs control for `ALTER ROLE`, is not transactional, and tenants could grow the map |
| Verifiers in the catalog | Databases that differ only in passwords would not share plans |
| The gateway reads the pages | Each login would fetch pages without a cache |

Verifiers are rows of the catalog's table that the catalog's hash leaves out. The gateway asks the database's owner node through an ordinary session, which follows takeovers and moves and uses that node's page cache. After SCRAM the node checks again that the password is still the same, and `LOGIN`, `VALID UNTIL` and `CONNECT`.

A restore copies those rows. Deleting them afterwards would leave a window, and an interrupted restore would leave them for good. So each verifier records a scope: the first 8 bytes of the salt of the owner's password. Moves and rotations keep them, and a new database has others.

## DDL is serial

One transaction at a time may change the catalog, and any role may change its own password. So a role could hold `BEGIN; ALTER ROLE ... PASSWORD` open and block its own `NOLOGIN`. Refusing the statement in a transaction block does not cover a pipeline without a Sync. `NOLOGIN` therefore ends the role's sessions that hold or await that lock.

## What an independent tester (a model) found

- `EXECUTE` was checked only when a statement was bound. `ADD COLUMN ... DEFAULT`, `ALTER COLUMN ... USING` and the steps of an aggregate called a revoked `SECURITY DEFINER` function. The start of each body now checks it too.
- A function in a materialized view could queue a deferred trigger, which ran as the role that had refreshed the view (PostgreSQL's CVE-2020-25695). We refuse every write there, which is simpler than a list of what can outlast the statement.

## Tests

`tests/conformance/definition/privileges.sql` and `row_security.sql` have answers recorded from PostgreSQL 15. `crates/celldb/tests/operations/roles.rs` covers logins, and `tests/migration/check_roles.py` import, export and `pg_dump`. The simulator runs no roles.
