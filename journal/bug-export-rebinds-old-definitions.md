# The dump of an upgraded database did not load, or loaded other values

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** After the upgrade from the second release, `db export` exited with 0. The load failed on a `BEFORE` trigger whose `WHEN` reads a generated column of `NEW`, and on a view with a `UNION` of different row types. A generated column with `CASE real_column WHEN 0.1` loaded with other values.

**Cause.** A stored definition keeps the rules of its release, but the dump has only its text, which the load binds by the current rules. The export checked only that each view could be scanned.

**Fix.** `celldb_check_definitions()` prints each view, trigger condition, check, default, generated column, index expression and `RETURN` body, and binds the text as DDL does. For an expression with legacy comparisons it also compares the bound trees of both rule sets. The export fails with the names of those that are refused or differ. A legacy `CASE` is printed with the casts that keep its meaning, so it exports.

Siblings: a `'now'` of 0.1.0, which the load would freeze, now fails the export. A call of a polymorphic built-in function in a check or a default lost its `pg_catalog` when it was printed or stored, so a user's overload captured it in the copy. The schema is now kept where such an overload exists.

**Cost.** A database with one of these definitions cannot be exported until it is replaced, even for PostgreSQL, which accepts some of them.

**Not changed.** A time literal of 0.1.0 without an offset follows its reader until step 7 of that upgrade. The load binds it in the database's time zone, as that step does.

**Tests.** `prints_a_case_of_version_3_with_its_casts` and the three tests after it in `crates/sql/tests/compiler/upgrade.rs`; `fails_with_name_of_trigger_that_would_not_load` in `crates/celldb/tests/operations/restore/export.rs`.
