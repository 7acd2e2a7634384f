# A statement's row types and look-ups escaped validation

**Found by** an independent tester (a model), in `(NULL::t).*`. The developers then reproduced the other forms.

**Symptom.** A writer expanded `(NULL::savings).*`, and a migration that missed its row added a column. Both transactions of the cycle committed. So did a writer beside these changes:

| It had used | DDL |
|---|---|
| `ROW(1)::t`, `json_populate_record`, `%ROWTYPE` | A new column |
| `%TYPE`, or a column whose scan the planner had removed | Another type |
| A type's name | A namesake earlier in the path |
| A built-in function, or a call inside an inlined function | A closer overload |
| A function's own `search_path`, or one that the session had left | A new schema of that path, with a namesake |

**Cause.** Each construct of the binder had to report what it had read from the catalog. The planner binds inlined functions with a second binder, whose reports were dropped, and the interpreter reported nothing.

**Fix.** The catalog records its own reads. A statement is compiled against a tracking copy, whose methods note each look-up by name, its result, and each row type whose fields they return. Building a plan from a catalog that does not track panics. An activation of a function keeps the reads of its declarations and simple expressions, because later transactions reuse it.

A transaction also keeps each search path that it has used, with the schemas that did not exist. Validation repeats the recorded look-ups of the changed objects' names through these paths in both catalogs. That replaces the two approximate rules for shadowed relations and new overloads.

**Rejected.**

| Option | Why not |
|---|---|
| Recording in `get_object` | Compilation visits the table of every trigger, so any `ALTER TABLE` would conflict |
| A thread-local recorder | Compilation yields to other sessions |
| One id for a name, whatever its schema | With a schema for each customer, every new one would fail all open writers |
| Searching the bodies of used functions for names | Any new column of a table that a body reads would conflict |

**Cost.** A serializable writer inserts one id for each distinct table or function name into a sorted inline list, and compares its search path once for each statement. A plan has its own copy of the catalog's header. `(value).field` now conflicts with any new column of that row type. After 1 MiB of distinct paths, any DDL conflicts.

**Test.** `a_writer_conflicts_with_ddl_that_changes_what_its_compilation_has_read`.

**Queries at run time.** The same tester showed that `to_regclass('t')` and `current_schema()` missed a new schema of the path. A recorded query keeps only the schemas that existed, and `current_schema` recorded nothing. It now does, and a transaction with such a query conflicts if one of its paths has other usable schemas. The same test covers it.

The first version of this validation [was quadratic](bug-validation-is-quadratic-in-schemas.md).
