# Valid statements failed with another code than 0A000, or had other answers

**Found by** independent testers (models), with PostgreSQL's regression tests and the suites of drivers.

| Symptom | Cause | Fix |
|---|---|---|
| `int4mul`, `anycompatiblerange` and `current_setting('autovacuum_naptime')` did not exist | The lists of PostgreSQL's names were partial, and `current_setting` used none | The lists have all names of PostgreSQL 15's catalogs, and give 0A000 |
| The label `<<outer>>` got 42601 | Labels followed SQL's reserved words | They follow those of PL/pgSQL |
| `gin_pending_list_limit`, `SET COMPRESSION default`, the privilege `RULE` | Not recognized | Accepted and ignored |
| `ALTER COLUMN ... RESET`, a comment on a domain's constraint, `LIKE` a composite type, `'P00010203T040506'`, `USING heap` before `AS`, `#print_strict_params`, `DROP AGGREGATE f(*)`, `tsquery('a')` | Not recognized | 0A000 |
| `DROP DOMAIN ... CASCADE` of a partition key's type got 42P16 | It dropped only the column | It drops the table |
| A role's `DROP OWNED` got 42501 if a policy named it | The role could have freed itself from a restrictive policy | The policies of other owners stay, as in PostgreSQL |
| `DROP PROCEDURE p(IN int, IN int)` was ambiguous | Written modes were discarded | With a mode, the list has only inputs |
| `HAVING true` without aggregates evaluated `WHERE` | The only group read its rows | It reads none |
| A constant date after the year 294276 got 22008 beside a timestamp | The comparison casts it | 0A000. A column with such a date still gets 22008 |
| `Key (orderId)=` lacked its quotes | | The names of keys are quoted |
| `array_append(ARRAY[price], '1.005')` did not round | An array of a domain has its base type | The array's constructor, `array_agg` or subquery determines the modifier of an untyped argument. Columns of subqueries and views, and fields of `record` variables, pass it on |
| `unnest(record_variable.items)` had one column | The variable lost the relation of the elements | Its fields keep it |
| `CREATE TABLE AS` refused a value that violates a `NOT VALID` check of its domain | The insert checked each column | A table that its query fills skips that |
| A loop could truncate or rewrite the table of its query | Only a locking query noticed | 55006, as in PostgreSQL |

**What was wrong at first.** An independent tester (a model) found two regressions before a release. `current_setting(name, true)` and `to_regtype` raised 0A000, although programs use them to probe for a feature, so they return null again. And a cast of a domain's array to its base type left no trace, so a literal beside it was still rounded. `probes_for_missing_features_return_null` and `cast_of_a_domain_array_ends_the_rounding_of_literals` show them.

**Open.** PostgreSQL sends a notice at once, and celldb when its statement ends. A statement can run again after a conflict or a takeover, and a client would then get its notices twice, or from a discarded run. Forbidding that after the first notice would turn statements that succeed into 40001. Suppressing the notices that a repetition has in common with the first run is not enough: one that reports an id or a balance differs, and the client would have both. A notice could leave early only from a run that can never be repeated. Outside a block there is none, because a takeover repeats it, and inside one a statement still runs again after another session's DDL. `late_notice.py` shows the difference.

An array of a domain still loses its modifier in another call, a `CASE` or a polymorphic parameter (`known_issue_domain_array_from_a_call_does_not_round_a_literal`), and in an expression of a table, whose stored values must not change. Following the calls was tried on paper and dropped: after its conversion, an untyped literal cannot be told from one with a cast to the base type, which ends the rounding. That needs a type for the array.

**The last constructs** of PostgreSQL's regression tests. `pg_get_viewdef(oid, integer)` and the unit `millenniums` work. These give 0A000: a call written as a column (`t.count`), `SFUNC = f(arguments)`, the types of `information_schema`, `tid[]`, `ctid` of a system table, casts between a vector and an array or from `numeric` to `pg_lsn`, and a whole row as a key.

**Settings.** `current_setting('max_connections', true)` was null. It now has the cell's limit for one database and gateway, and `block_size`, `data_checksums`, `fsync`, `max_function_args`, `password_encryption` and `track_commit_timestamp` have their true values. The others stay null. PostgreSQL's defaults were rejected for them, because a program would size a pool or a timeout by a number that describes nothing, and null is what the second argument asks for if a setting does not exist.

**Tests.** `tests/conformance/definition/uncommon_statements.sql` `names_the_features_of_valid_statements_that_it_lacks`, `names_the_rare_constructs_that_it_lacks`, `domain_array_from_a_column_or_a_variable_rounds_a_literal` and `enforces_connection_and_message_limits`.
