# A restored database did not find its `"$user"` schema

**Found by** the independent tester of applications (a model).

**Symptom.** `shop` had its tables in the schema `shop`. Its copy `shop_copy` read the empty tables of `public` instead.

**Cause.** A database's owner is named after it, and the default `search_path` begins with `"$user"`.

**Fix.** Before the copy is published, and if either name is a schema, the restore writes the source's name in place of the alias into the database's default path and those of its functions.

**Rejected.** Giving the copy the source's owner would also keep `current_user`, but break the documented rule for URLs, and the archive does not record owners.

**Cost.** A restore under another name connects to a gateway. The read-only user of such a copy finds the schema too.

**Test.** `restore::names::keeps_schema_of_user_alias_under_another_name`, in `crates/celldb/tests/operations`.

**Temporary functions.** A second tester of the operator's tools (a model) found that such a restore failed on an ended session's temporary function, whose schema no other session can name. Temporary schemas are now left out, and the test has such a function.

**The rewritten path applied to the wrong roles,** as an independent tester (a model) showed. It stayed in force under `SET ROLE` and for the other callers of a function, and `SET search_path = "$user"` lost it. A restore now stores the source's name in the database's setting `celldb.user_schema`, and the alias of the owner and of the read-only user resolves through that. No path changes. A cell whose upgrade is not finished [refuses the setting](bug-undo-changes-new-definitions.md), and the restore then rewrites the paths. [Imports and dumps](bug-copies-share-owner-schema.md) have since followed. The same test covers it.

**`pg_dump` of such a copy** lost the source's schema from a function's path, as another tester (a model) found, because it omits the database's settings. `pg_proc.proconfig`, which it reads, now shows the path with that schema written out. Rewriting the stored path again was rejected: the copy itself would give other callers the wrong schema. The same test covers it.
