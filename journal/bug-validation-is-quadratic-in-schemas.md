# Validation was quadratic in the number of schemas

**Found by** an independent tester (a model), before the release.

**Symptom.** A database had 2,000 schemas with one table name. After a migration of the other schemas, or a new schema in its search path, the `COMMIT` of an open payment took 26 s instead of 0.018 s, and other inserts waited up to 5 s. A transaction that had used 500 search paths got 40001 from any DDL.

**Cause.** [Validation of look-ups](bug-compilation-reads-are-not-validated.md) repeated the look-up of a name for each changed object with that name, and a look-up visits all its namesakes. The paths that a transaction keeps were limited to 64 KiB.

**Fix.** Validation first collects the names that are new in their schemas, and groups them by schema. It repeats a look-up only if a schema of the path has such a name, or has joined the path. If a path has lost a schema, it repeats the names in the remaining ones. The limit is 1 MiB, about 8,000 paths.

**Rejected.** Repeating each name once for each path. A batch over all tenants has as many paths as there are namesakes, so it would stay quadratic.

**Tests.** `validation_repeats_a_lookup_only_for_a_possible_new_match`, and `a_writer_with_many_search_paths_conflicts_only_with_ddl_that_rebinds_a_name`.
