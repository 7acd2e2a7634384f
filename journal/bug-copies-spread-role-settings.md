# A copy gave one role's settings and schema to all

**Found by** independent testers of the operator's tools (models); the import's case by the new audit.

**Symptom.** After an export, a role without `app.store_id` saw another role's store. After an import, every role had the URL's role's `app.*` values. In any copy, a role read `public` instead of its own schema, and a policy for the read-only user named an ordinary role.

**Cause.** The tools were written when a database had one user. They stored every setting, and the expansion of `"$user"`, as the database's default.

**Fix.** `stored_settings.rs` stores a setting for the database or for one role. The alias is expanded only for the renamed roles, to `"$user", old_name`, so `SET ROLE` still finds that role's schema. A placeholder in the access statements maps the read-only user to the copy's.

**Rejected.** A stored setting from which the engine resolves `"$user"` for the owner would also be exact inside functions. PostgreSQL and nodes of the earlier release would ignore it, so both mechanisms would be needed. That was [built later](bug-copies-share-owner-schema.md), because under `SET ROLE` in the owner's session, and in a function with `SET search_path = "$user"`, a role with `USAGE` on the old owner's schema searches it after its own.

**Test.** `tests/migration/check_role_answers.py` compares the answers of each role's session after an export, a `pg_dump`, a restore and an import.
