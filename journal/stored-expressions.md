# Storing defaults, checks and index expressions

## Problem

An expression in a table definition outlives the session that wrote it and the release that parsed it. It must keep its meaning when a column, sequence or
enum label is renamed. psql and ORMs also read it back through `pg_get_expr` and compare the text with what they expect.

## Options

| Stored form | Why not |
|---|---|
| The serialized syntax tree or bound tree | Every change to the compiler becomes a change of the disk format |
| The text as written | `'2024-01-01 10:00'` and `'now'` change meaning with the session. A rename cannot tell an enum label from another string. `pg_get_expr` differs from PostgreSQL for almost every check |
| Text printed from the bound tree | The binder folds constants and rewrites syntax for SQLite, so the tree no longer says what the user wrote |

## Choice

The text that PostgreSQL itself prints, such as `((kind)::text = 'a'::text)`. One pass over the syntax tree makes casts explicit and gives constants their
types, and asks the binder only for types. After that no step needs types: a rename edits the tree and prints it, dependencies are read from the casts, and
pretty printing for psql omits parentheses. A dump from PostgreSQL is already in this form.

The risk is that a bug in the rewrite changes a constraint. The answers in `tests/conformance/definition/expressions.sql` are recorded from PostgreSQL 15.
A temporary generator also ran 26,755 random schema changes and writes against both servers, and compared rows and definitions after each change. It found
no wrong constraint, and three differences elsewhere that are now fixed: `DEFAULT NULL` is stored if the column has a type modifier, a change of type makes
the column's indexes the newest when a violation is reported, and a missing key column is reported before a second primary key. In six other statements the
servers differed: five had two errors and reported a different one, and in one PostgreSQL skips the foreign key check of a new identity column.
A second run on new seeds, with transactions and savepoints, had 8 differences in 47,943 statements: five with two errors, two redundant casts in an index
definition, and the order in which `ADD COLUMN ... serial` numbers existing rows.

The first version cast `ARRAY['a', 'b']::text[]` as a whole. PostgreSQL casts each element, which is why a restored `IN` list prints differently from the
original. The comparison of a restored dump showed it.

## Views

A view was stored as written, with the last column id of each table to freeze `*`, because printing a whole query in canonical form would need a second
binder. That did not keep its meaning, and canonical text did not always keep that of an expression. Both now have [bindings](bound-definitions.md), which also
drive renames and dependencies.
