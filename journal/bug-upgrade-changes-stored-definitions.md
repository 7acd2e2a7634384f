# Fixes of SQL changed the definitions that earlier releases had stored

**Found by** the independent tester of the operator's tools (a model), before a release.

| Symptom | Cause | Fix |
|---|---|---|
| A database with `a[1:2][1]` in a view or a function could not be opened | The parser refused it, and loading a catalog parses its definitions | The binder refuses it, so only a use of the object fails |
| An index, a check or a generated column disagreed with its stored rows | The corrected comparisons of `char(n)[]`, `IN` and `CASE` applied to old definitions | Catalog version 4 marks the older expressions, which keep their meaning |

The parser has no other refusal that 4ea0cca lacks. A view that the binder refuses can be dropped, and is printed as it is stored.

Rebuilding was rejected: a unique index may have duplicates under the corrected meaning, and the upgrade would have to fail or drop it. Such an index therefore still differs from PostgreSQL's until it is created again.

**Tests.** `loads_stored_text_that_the_binder_refuses` and `keeps_the_comparisons_of_a_check_of_version_3`.
