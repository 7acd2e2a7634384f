# Binding a definition once

## Problem

Views, trigger conditions, `RETURN` bodies and prepared statements were stored as text and bound again at each use. A view that was created in Tokyo with
`posted_at >= '2025-01-01'` counted other rows for a reader in UTC. A new overload changed existing views, defaults and checks. Dropping a primary key broke a
view that grouped by it. The [canonical text](stored-expressions.md) of table expressions had the same holes wherever its rewrite had no rule: in the arguments
of a user's function and in row comparisons.

`tests/conformance/definition/stored_definitions.sql` has 160 statements with PostgreSQL's answers. On 130ce47, 69 differed, 2 were refused and 8 skipped. One of
them lost data: `DROP FUNCTION ... CASCADE` dropped a domain whose check called the function, and so its columns, where PostgreSQL drops only the check.

## Options

Only the last one was built for stored definitions, and nothing was timed.

| Stored form | Assessment |
|---|---|
| The typed tree, as in PostgreSQL | It is already rewritten for SQLite and has views inlined, so it cannot be printed, and every compiler change would change the disk format |
| Text in which everything is explicit | SQL cannot say everything. `f(1::numeric)` becomes ambiguous when `f(numeric, int DEFAULT 0)` appears, and a column that `FULL JOIN` merges has no qualified name. Expanding `*` in this way had already produced an unreadable view |
| Text, and the creator's time zone | Fixes literals only |
| Text, and what each token resolved to | Chosen |

The binder consults the catalog or the session for five kinds of token: a relation, a field of a row, a type, a call and a string literal. `Bindings` has one
map for each, from the token's position to ids or a value, and the set of dependencies. The first binding records them and every later one reads them, so no
schema change has to know about views. That removed the refusals to rename what a view, a trigger or a domain uses. Rewriting text is now needed only for printing,
where a mistake cannot change the result of a view.

A prepared statement takes the second option. Plans are shared between sessions and databases, and the gateway restores a statement from its text after a
takeover. Writing the literals' values and the arguments' casts into that text needed no new message and no new cache key. A later function with the name of a built-in one could
still capture a call. Closing that seemed to mean rewriting nearly every prepared statement, but a built-in function wins whenever its parameters match exactly. So only a
statement with a converted argument gets `pg_catalog.` before its calls, and `count(*)`, `sum(amount)` and `now()` cause no rewrite.

Old catalogs are bound when they are loaded. Binding them at the first schema change would be enough for queries, but an export needs the dependencies too.

Their time literals are bound when the database first gets a default time zone. Binding them at the upgrade was rejected: 130ce47 has no such setting, so the zone would
always be UTC. An application that creates and reads a view in one other zone, as a JDBC client does with its JVM's, has right answers and would silently get wrong ones.

## The plan cache

Its plans hold no session's values. Replacing literals by parameters had a fault of another kind: equal expressions became different ones, so a volatile or
set-returning sort or group key was computed twice. Such a statement now keeps its literals.

## Export

The export wrote object kinds in a fixed order, but a view can use a function that returns the rows of a view. It now sorts by `pg_depend`, and breaks the cycles
that `CREATE OR REPLACE` can make with stubs. `tests/migration/generated_schemas.py` applies random schema changes to both servers and reloads the export into
both. Seeds 0 to 44, of 120 changes each, pass. Its first run showed that a function's stub must be `IMMUTABLE`, or a view that groups by the function is refused.

A check whose function reads a table made a dump that did not load, as it does with `pg_dump`. A domain's check ran during `COPY`, before that table had rows, and a table's
check could reject rows that it had once accepted. Domain checks now follow the rows too, and the export tests each check that calls a function on its own snapshot.

## Wrong guesses

- A whole-row reference seemed to depend on all columns. In PostgreSQL it depends on none, and it has the table's current columns, whatever the aliases.
- A report that `ALTER COLUMN ... TYPE ... USING` could not read a column dropped by the same statement looked like a wrong error code. The cause was that each
  action saw the previous one's result, so a statement that swapped two columns silently lost one.
