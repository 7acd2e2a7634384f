# In an import or a loaded dump, other roles searched the old owner's schema

**Found by** an independent tester of the operator's tools (a model), first for restores.

**Symptom.** A role with `USAGE` on the owner's schema read `fees` from there instead of from `public`, under `SET ROLE` and in a function with `SET search_path = "$user"`. The command had exited with 0.

**Cause.** The copy's owner has another name, so the tools wrote the old name into the search paths, and a path applies to every role that runs under it.

**Fix.** An import, and a dump that is loaded into celldb, store `celldb.user_schema` as a restore does, and change no path. An import that needs the setting fails while the cell's upgrade is not finished. Commit 84ff84c6 would store and ignore it, so the tools first ask for a setting that it lacks.

PostgreSQL has no such setting, so there a dump still expands the alias. The load now fails, and names the object, if another role can use the owner's schema and an object there hides one in the path. It also fails if the loading role's name is a schema while other roles have their own. Loading as a role with the old owner's name is exact.

**Rejected.** Failing whenever another role can use the schema would refuse most dumps that have one. Without a hidden object, such a role can only leave out the schema of a name that it could already use, and `current_schema()` differs.

**A bug of the fix.** The load's own transaction kept the expanded path, so a view that called another role's `SECURITY DEFINER` function was refreshed from the wrong table. An independent tester (a model) found it. The load now returns to the owner's path wherever the alias is exact.

**Open.** A restore before `finish-upgrade` still expands the alias, because failing a recovery would be worse.

**Test.** `shared_schema_of_owner` in `tests/migration/check_role_answers.py`.
