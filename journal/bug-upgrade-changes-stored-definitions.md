# Fixes of SQL changed the definitions that earlier releases had stored

**Found by** the independent tester of the operator's tools (a model), before a release.

| Symptom | Cause | Fix |
|---|---|---|
| A database with `a[1:2][1]` in a view or a function could not be opened | The parser refused it, and loading a catalog parses its definitions | The binder refuses it, so only a use of the object fails |
| An index, a check or a generated column disagreed with its stored rows | The corrected comparisons of `char(n)[]`, `IN` and `CASE` applied to old definitions | Catalog version 4 marks the older expressions, which keep their meaning |
| After the upgrade from 0.1.0, a view called the user's `cardinality(int[])` | The corrected rule for polymorphic built-in functions applied to old text | The upgrade binds by the old rule |
| A view with `greatest` of enum records stopped the export, and one with over 1,600 columns made a dump that does not load | The refusal counted as an invalid view, and the width was not checked | The first is printed and exported. The export names the second and fails |
| A cancellation while a catalog is parsed could become XX001 (not reproduced) | Deserialization hides the parser's error | The interrupt is checked first |

The parser has no other refusal that 4ea0cca lacks. A view that the binder refuses can be dropped, and is printed as it is stored.

Rebuilding was rejected: a unique index may have duplicates under the corrected meaning, and the upgrade would have to fail or drop it. Such an index therefore still differs from PostgreSQL's until it is created again.

**Tests.** `an_old_view_keeps_calling_a_polymorphic_built_in_function`, `loads_stored_text_that_the_binder_refuses` and `keeps_the_comparisons_of_a_check_of_version_3`.
