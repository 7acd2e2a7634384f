# Small differences from PostgreSQL

**Found by** the independent testers of SQL, of applications and of PostgreSQL's suites (models).

| Symptom | Cause | Fix |
|---|---|---|
| An enum in a record sorted by its label | Records carry no field types | Sort keys and comparisons use a key with ranks. `greatest` is refused. So is the order of a nested record, or of one with unknown fields, in a statement that has such a record |
| `DISTINCT` in a recursive term kept duplicates | SQLite runs the term for each row | A `UNION` with the iteration as a column |
| A filter lost the order of a sorted subquery | A temporary index | `NOT INDEXED` |
| Searches of `char(n)[]` compared the padding | They compare bytes | The arguments are trimmed or padded |
| `CASE x WHEN` and `IN` compared in one type | One resolution for all values | One for each pair, if they differ |
| `$1.field` missed an assignment | A row parameter was two variables | `$1` reads the row variable |
| Two `ON CONFLICT` parts with one key gave 23505 | Each part had its own deferred keys | The statement keeps them |
| `.*` in `SET (a, b) = ROW(...)` and `VALUES` was one value | It was not expanded | It is |
| A time or a label in `ROW(...)::type` followed the reader | The literal was bound as `text` | It keeps its position until the cast. The text form `'(...)'::type` is stored with its times evaluated |
| A deferred key between temporary tables could not commit | The check lacked the session's path | It has it |
| `SET CONSTRAINTS` reached a hidden schema | All schemas were searched | Only the first match counts |
| `MERGE` fired `UPDATE OF` by the columns of one clause | Each clause is its own update | Each assigns the columns of all |
| A later schema hid a variadic function, or made one with a default ambiguous | Hiding used the declared types | It uses those of the call |
| A `RETURN` body was bound in the function's `search_path` | It used the interpreter of a call | The creating session's path |
| `plpgsql.*` settings were ignored | They counted as custom settings | 0A000 |
| `json_populate_record` skipped domains | Their checks were not bound | Each column that is read is checked |
| `to_timestamp` with quoted text after a space, `to_json` of an `oid`, `nulls_distinct`, `USING` for a generated column | Local mistakes | PostgreSQL's answers |
| A subscript after a slice, a nested JSON array as `text[]` | Arrays have one dimension | 0A000 |
| `CASE real WHEN 0.1` was true | Equal pairs still took the common type | Pairs whenever the common type differs |
| Overloads that differ in a row type gave 42725, an untyped row argument 42883, and `ROW($1)::type` a `text` parameter | Resolution saw only `record` | It compares row types, and infers the fields' types |
| JDBC's `CallableStatement` failed | Its `void` parameters counted as arguments | They are dropped |
| A view with a whole row gave 42P16, and `ROW() IN (...)` XX000 | No check | 0A000 |
| A quotient of a `UNION ALL` view failed on a filtered row | SQLite moves conditions into it in reverse order, and replaces a column with its constant | The condition is guarded, and the equality becomes a range |
| The text of a view had `public.orders.id` after `orders` became an alias | The alias was added alone | The schema is removed |
| A chain after an error kept the modes of `SET TRANSACTION`, and the level could change after `DEALLOCATE` | The error did not undo them, and only a read counted as a query | PostgreSQL's rules |
| A read-only transaction could not write a temporary table | The check ignored the table | Statements and `COPY` can. So can [functions](bug-read-only-temporary-write.md) |
| Five valid forms gave 42601, such as `COLLATION FOR`, and `GROUPING` in a subquery 42803 | No rule named them | 0A000 |
| `EXPLAIN` of 8,192 branches stalled a node; a view could have 1,650 columns | No limits | 54001 and 54011 |
| After `SS TZH`, `to_timestamp` read a minus as the sign | The separator was not consumed | PostgreSQL's count of skipped separators |
| A view got 42883 once its function was replaced without `VARIADIC` | A stored call does not record the expansion | The replacement gets 0A000 |
| Changing a column's type failed with 23514 on an unrelated check of an earlier release | All checks were validated again, from their text | Only those that use the column are |
| A portal showed a commit that followed its Bind | It ran at its Execute | It runs before the reply to a Flush or a Sync. Its errors and row locks come that early too |
| A prepared enum literal followed its text after a rename | Each schema change binds the text again | The old plan's ranks are kept until the columns of one of its relations change. PostgreSQL also reads the text again then. After a takeover the text decides |
| `UNION`, `CASE`, `COALESCE` and `ARRAY` accepted rows of different types, which could compare as equal | All rows have one internal type | 42846 or 42804, except in stored definitions |
| `DISTINCT`, `GROUP BY` and `UNION` told records apart by the padding of a `char` field | They compare bytes | A key in `PARTITION BY` and `IS DISTINCT FROM`. Elsewhere 0A000 if the lengths can differ |
| `SELECT generate_series(1, 3) GROUP BY generate_series(1, 3) / 2` lost rows | Every equal call was replaced | Only those inside a whole key are. With a parameter PostgreSQL's answer depends on its plan: 0A000 |
| A `BEFORE` trigger's `WHEN` read a generated column that was not computed yet | No check | 42P17 |
| `SHOW transaction_deferrable` was always `off` | The mode was dropped | It is kept with the other modes |
| A handler caught the overflow of its block's `RETURN` value | The value was converted at the statement | It is converted after the body |
| A parameter of a domain lost its scale in a function's argument, and after any DDL | A declared parameter counted as converted | Each reference applies the modifier |
| After a `BEFORE` trigger had skipped a row, a second upsert row gave 21000, and a second match of a join was ignored | The row counted as changed | It counts only once it is written |
| `ON CONFLICT (k) WHERE k IN (b, i)` gave 42P10 for an index with that predicate | The index stores a list of columns as `OR`, and the proof expanded only lists of constants | It expands every list |
| A prepared `SELECT f($1)` with a row argument gave 42883 after a link reset or DDL | The parameter is described as `text`, and the next plan declares it so | A `text` parameter resolves like an untyped one where every candidate takes a row. PostgreSQL refuses one that the client has declared |
| A lateral call for one row of a join by keys got 0A000 under `LIMIT` | Every join counted as many rows | A join of tables whose unique keys are fixed has one |
| In `VALUES` with several rows, `currval` ran before the `nextval` that was listed first | All values were computed in the table's order | The listed ones come first, in their order. One row keeps the table's order, as in PostgreSQL |
| A correlated subquery over a view with `gen_random_uuid()`, and `first_value(gen_random_uuid())`, repeated a value | SQLite keeps the view's rows in a temporary index, and a window's argument in its buffer | A subquery that returns such a column scans the view for each row. `first_value`, `last_value` and `nth_value` of a random value get 0A000 |

For the enum literal, a hash of the labels' ranks in the statement's description was written and withdrawn:
it also fails every prepared statement after a migration replaces the enum or converts a `text` column, which PostgreSQL plans again.

**Open.** A bound portal whose functions have side effects still runs at its Execute.
A view stores a row literal as text, so following `DROP COLUMN` or `ADD COLUMN` needs a rewrite of that text, which was not tried.
`= ALL` over calls with side effects needs one pass that stops at the deciding row and remembers a null, which was not tried either.

**Tests.** `does_not_repeat_a_random_value`, `computes_several_rows_in_the_order_of_their_list`, `accepts_lateral_call_for_one_joined_row_under_a_limit`, `compiles_a_call_with_a_row_parameter_again`, `infers_partial_index_whose_list_has_columns`, `later_row_changes_the_row_that_a_trigger_has_skipped`, `tests/conformance/definition/prepared_values_and_row_types.sql`, `converts_the_returned_value_outside_the_handlers`, `refuses_to_group_records_whose_padding_may_differ`, `tests/conformance/time_zones.sql`, `refuses_to_change_variadic_parameter_under_view`, `keeps_the_comparisons_of_a_check_of_version_3`, `a_portal_does_not_show_a_commit_after_its_bind`, `tests/conformance/definition/record_order_and_literals.sql`, `prints_no_schema_before_the_alias_of_a_renamed_table`, `tests/conformance/definition/row_types_and_arbiters.sql`, `refuses_array_dimensions_and_record_extremes` and `views_and_explained_plans_are_bounded`.
