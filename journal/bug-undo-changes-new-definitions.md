# Undoing an upgrade changed the definitions that it had stored

**Found by** an independent tester (a model).

**Symptom.** A view over `unnest` of a table's rows was created during an upgrade. After the return to 84ff84c6 it failed, or returned other rows.

**Cause.** The catalog's encoding has not changed since that release, but it stores text, which each release parses and binds. The SQL layers did not know the cell's format version.

**Fix.** A compute node passes the active version to its engine. Before version 8, DDL fails with 0A000 if it would store:

| Definition | What 84ff84c6 does with it |
|---|---|
| A view, a policy or a `RETURN` body that uses the fields of an array of a table's rows | Binds one column |
| A comparison of records whose nested fields have their own order | Refuses it at each use, or compares bytes |
| A function body with syntax that only this release parses, such as the label `<<outer>>` | Cannot load the catalog |
| `celldb.user_schema` | Ignores it |

The binder marks the first two where it makes the new choice, and every stored definition passes one `Recording::finish`. The parser marks the third. A view that casts `ROW(s.*)` keeps its dependencies on the fields instead, because the earlier printer needs them.

**Rejected.** Binding such a definition by the old rule until the upgrade is finished. The same `CREATE VIEW` would have two meanings, one of them wrong.

**Limit.** A body that is a string is bound at each call, by the release that runs it. An undo also brings back the wrong answers that 84ff84c6 gives to any query, in views too.

**Tests.** `stores_nothing_that_the_previous_release_reads_differently_until_the_upgrade_is_finished`, and `undo_changes_new_view.py` with a build of 84ff84c6.

**Two flaws of the gate,** which a second independent tester (a model) found. The first test covers both.

- `db export` failed during an upgrade for a view that 84ff84c6 had stored. Its check binds each printed definition as a new one, so it reached the gate. That check stores nothing, and now skips the gate.
- The gate visited only expressions, so it missed records in `GROUP BY`, `DISTINCT`, `ORDER BY`, `PARTITION BY`, set operations and `IN (query)`. After an undo such a view failed. All keys now pass `check_key`, and the others `record_set_member`. Refusing every key with an enum field was rejected: 84ff84c6 answers `count(DISTINCT (id, status))` correctly.

**A third flaw,** found by an independent tester (a model): `ROLLUP` over records with a `citext` field passed the gate. Running 57 ways to compare 20 kinds of record in both releases then showed 236 views that passed it and had another answer in 84ff84c6:

| Missed | Rule now |
|---|---|
| Records whose fields the binder cannot tell, as from `CASE`, `ARRAY[...]` or `UNION ALL` | Unknown fields count as having their own order. The gate looks through `CASE`, `COALESCE` and `ARRAY` first, so `(a, b) = ANY (ARRAY[(1, 2)])` passes |
| Any `GROUP BY`, and `array_agg(DISTINCT ...)`, with a `citext` field | `record_group_key` |
| `min`, `max` and `WITHIN GROUP` | `record_ordered_argument` |

None of the 1,015 valid views is missed now. The gate refuses 173 that had equal answers on that data, instead of 99.
