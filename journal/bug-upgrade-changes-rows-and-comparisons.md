# Two fixes of records changed the definitions that 84ff84c6 had stored

**Found by** an independent tester of upgrades (a model), before a release.

| Symptom | Cause | Fix |
|---|---|---|
| A view over `unnest` of an array of a table's rows returned other columns, or failed | `FROM` now expands such rows, also in stored text | Stored text expands them only if its bindings have a range for the call. Earlier releases recorded none |
| The same for a polymorphic function | The array's relation now determines `anyelement` | A new definition appends that row type to the call's `argument_casts`. Without the entry, the type stays `record` |
| A check, a view or an index with `total >= ROW(0, 'EUR'::text)` on `(numeric, text)` got 42804, and its table could not be written | Fields of different types are now an error | New text with such fields is refused, so stored text that has them is old. Its operands lose their field types, and compare as before |
| `unnest` of a recursive query's or a function's array got 0A000 | Nothing determined the relation of its elements | The initial term does, and a polymorphic result, `trim_array`, `array_fill`, `NULLIF`, `GREATEST` and `LEAST` pass it on |
| `RETURN QUERY SELECT * FROM unnest($1)` got 42804 for `SETOF anyelement` | The result now has the table's fields, and the parameter's elements have no type | Such a function accepts a whole row, as the language `sql` does |

An old view is printed with its call in a select list, `LATERAL (SELECT unnest(...) AS item) item`, which has its meaning in PostgreSQL and in a new definition.

The old comparison treats a `numeric` and an `integer` field as equal, which is wrong. It is kept because index entries and validated rows depend on it. `celldb_check_definitions()` names such definitions, and an export fails until they are replaced.

**Rejected.** A flag in the catalog's format. The previous release cannot read an unknown addition, so one new view would have made the upgrade irreversible. It ignores a surplus cast.

**A wrong guess.** An index whose function compares `citext` records seemed to change its meaning too. No release accepts a user's function in an index, and the built-in ones already keep their comparisons. The fixture now has an index on each kind.

**Limits.** A function body in a string is bound at each call, so its comparison of such fields gets 42804, as in PostgreSQL. So does an old definition whose field types are known only when it runs. A new view that compares a table's row with a constructor gets the old comparison, instead of 42804, if `ALTER COLUMN ... TYPE` later makes their fields differ.

**A bug of the fix.** Such a view changed when [the upgrade was undone](bug-undo-changes-new-definitions.md).

**Tests.** The fixture `84ff84c6` of `tests/migration/check_upgrade.py`, `prints_an_equivalent_view_over_an_unexpanded_array_of_rows`, and the section `arrays of rows` of `function_edge_cases.sql`.
