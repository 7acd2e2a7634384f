# Functions and clauses gave other values than PostgreSQL

**Found by** independent testers (models), who compared generated queries and PostgreSQL's regression tests on both servers.

| Symptom | Cause | Fix |
|---|---|---|
| `FROM unnest(array of a table's rows)` had one column, so a field's name referred to the outer query | Only an array of a composite type has an OID | The binder follows the array to the expression that builds it, also through subqueries and `WITH`, and for a polymorphic function too. It gives 0A000 if it cannot |
| `'a' ~ citext_column` and `LIKE` compared with case | No overload has a `citext` pattern, so the literal became `text` | An untyped left operand takes the pattern's type |
| A JSON null in a `jsonb[]` column of `jsonb_to_record` was `'null'` | Only the field was tested | Each element is tested |
| The default of `lag` ignored the column's domain | It was cast to the base type | An untyped argument takes the domain, with its checks |
| `to_date` ignored `DDD` beside `MM` or `DD` | It was used only without both | It supplies each field that is absent |
| `FMOF` kept the leading zero | The offset was copied verbatim | Fill mode removes it |
| A whole row had nulls under `ROLLUP` | It was built from the grouped columns | It is a key of every set. In a subquery it gets 0A000 |
| A `varchar` column was null under `GROUP BY id, ROLLUP (code::text)` | The cast has the column's slot, so both used one key | The column gets its own key |
| A `UNION` column was null under `ROLLUP (a, a::numeric)` | Its implicit cast equalled the second key | The cast follows the grouping |
| `SET document['new'][-1]` failed | The new array was empty | A negative index selects its first element |
| `xid8`, and `oid` in a row, were JSON numbers, and `oidvector` a string | They are integers and text in memory | The argument's or the field's type selects the JSON type |
| `regclass[]` as `text` had OIDs | Names were resolved only for an array target | The cast goes through `text[]` |
| `@? '-$[*]'` was null beside a string | The sign failed at the first item | A lax test of existence skips it |
| `(\d){0}` was missing from a match | The regex library removes the group | The translation counts the groups |
| `ROLLBACK AND CHAIN` kept a savepoint's `READ ONLY` | It chained the current modes | It chains those of the first savepoint |

**Rejected.** An OID for the array of each table: a table reserves two ids, and stored catalogs use the third.

**Test.** tests/conformance/definition/function_edge_cases.sql and `rollback_and_chain_discards_the_modes_of_a_savepoint`.
