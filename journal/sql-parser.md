# A SQL parser of our own

## Problem

The rule for SQL is PostgreSQL's answer or 0A000. The parser decides three parts of that: which text is a syntax error, how operators group, and
whether a clause that the compiler does not implement can be ignored by accident. It also sees untrusted input first, on the event loop of a node that
serves thousands of tenants, so it must not panic, overflow the stack or take more than linear time.

## Options

**libpg_query** (the `pg_query` crate) is PostgreSQL's own grammar, so it is right by construction. Its build needs libclang, which breaks the
one-command build on a machine with only gcc. It was not measured.

**sqlparser 0.64** with `PostgreSqlDialect` is pure Rust. It was run beside our parser in a release build, on a shared AMD EPYC machine.

| Input | Statements | sqlparser | Ours |
|---|---|---|---|
| Conformance corpus, valid statements rejected | 300 | 2 | 0 |
| `pg_dump` of `tests/migration/payments_schema.sql`, rejected | 51 | 5 | 0 |
| psql's queries for `\d table`, `\dt` and `\l`, rejected | 15 | 0 | 0 |
| Statements that PostgreSQL 15 refuses, accepted | 17 | 14 | 0 |
| Time per corpus statement, three runs | | 8.6, 9.0, 12.7 µs | 2.7, 3.0, 2.3 µs |

- sqlparser rejects `FOR NO KEY UPDATE`, `VACUUM ANALYZE t`, every `ALTER SEQUENCE`, `ALTER TYPE ... OWNER TO`, and the `SEQUENCE NAME` of an identity
  column. No dump of a schema with a serial or identity column would restore.
- The 17 invalid statements were written to probe for other dialects, so 14 is not a rate. It accepts `INSERT OR REPLACE`, `SELECT TOP 1`, `QUALIFY`,
  `UPDATE ... LIMIT`, `JOIN` without `ON`, and `1 < 2 < 3`. Each would need a check of its own after parsing.
- It reads `-a ^ 2` as `-(a ^ 2)`, and PostgreSQL as `(-a) ^ 2`. That is a silently different answer.

**Recursive descent with precedence climbing**, over PostgreSQL's keyword categories and precedence table.

## Choice

Our own parser. The gaps above could be patched in a fork, but the shape of the tree could not: sqlparser's tree is the union of many dialects,
and the binder would have to refuse every foreign field. Ours holds only supported syntax, so an exhaustive `match` cannot drop a clause.

The cost is that valid SQL which we did not think of is 42601 instead of 0A000. The parser lists PostgreSQL's other commands, object kinds and clauses to
keep that set small.

## Details that were not obvious

- A limit on recursion does not limit the tree. `a + b + c + ...` is parsed by a loop, and its left-deep tree overflows the stack of the binder or of
  `Drop`. Counting loop iterations as depth is not enough either: parenthesized chains can each be the leftmost operand of the next, which gives a height
  of the limit squared. The parser tracks an upper bound on the height of the subtree so far. `AND` and `OR` are lists, so the long chains of ORMs cost
  one level.
- `((SELECT 1) + 2)` and `((SELECT 1) UNION SELECT 2)` differ only after the inner parenthesis. Trying one reading and backtracking is exponential in the
  nesting. One forward scan to the token after each closing parenthesis decides it.
