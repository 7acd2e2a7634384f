# A copy's stored `role` settings named the source's roles

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After `ALTER ROLE deploy SET role = shop`, `deploy` had no privileges in a copy of another name. In a copy named `reports`, a function with `SET role = reports` ran as the owner.

**Cause.** The owner and the read-only user have the database's name, and a role that would have one of those names gets a suffix. Grants follow the OID, but the settings of roles, databases and functions are text.

**Fix.** A restore rewrites these settings before it publishes the copy. An import or a dump stores them with the names of the user who loads it. A dump fails with 42710 if one of its roles has the name of the copy's owner or read-only user, which it used to take for that role.

**Rejected.** Storing the OID needs a new catalog format, and would not help the archives that exist.

**Test.** `settings_of_copy_select_the_same_roles`, and `check_settings_select_the_same_roles` in `tests/migration/check_roles.py`.

**Regression.** Another independent tester (a model) found that a session's temporary function with `SET role` then failed the restore, since its schema does not exist in the copy. The rewrite skips the `pg_` schemas, and the first test has such a function.
