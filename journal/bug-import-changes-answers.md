# An import succeeded, but the copy answered differently

**Found by** the independent testers of backups and of the operator's tools (a model).

**Symptom.** The copy lost the `"$user"` schema, changed `current_user`, restarted `txid_current()`, failed in function bodies, ignored `plpgsql.*` settings, enforced disabled foreign keys, reordered their actions, and preferred the built-in `concat` to a closer overload. Correct `regclass` values and checks that read a setting were refused.

**Cause.** The import compared rows and settings, and took the rest of `pg_dump` on trust. The binder compared an overload with the built-in function's resolved types, which for a polymorphic one always match exactly.

**Fix.** What can be carried over is: the schema, the order of keys, and the counter, as an offset in the database's settings that can only grow, which needs no new format. The rest is a named difference. `celldb_check_function` compiles every statement of a body without running it, before the rows are copied, inside a transaction that adds the keys and triggers and rolls back. Rows load under the source's settings, and are verified under those with which the source printed them.

**Limits.** The text of `EXECUTE`, and a statement that uses a record whose fields come from `EXECUTE`, cannot be compiled in advance. The import [names both](import-differences.md).

**Test.** `SAME_ANSWERS` and `DIFFERENCES` in `tests/migration/check_import.py`.

**Unique keys.** A second tester of the operator's tools (a model) found that only foreign keys kept their order, so a duplicate named another constraint in the copy. Unique constraints and indexes are now created in the order of their source's index OIDs. The case `order_of_unique_keys` shows it.
