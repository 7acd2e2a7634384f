# DDL that changed no result failed an open transaction

**Found by** an independent tester of schema changes (a model).

**Symptom.** A writer got 40001 after a function's namesake in another schema, a new column under `EXISTS (SELECT *)`, or a namesake of a table that it had qualified.

**Cause.** Validation knew which objects a statement had used, but not how it had named them. Each `*` counted as a use of all columns.

**Fix.** The binder records an id for each pair of a name and a schema in which it has searched without finding the object. A namesake conflicts if it has such an id, or if its schema or a role has changed, because a path omits the schemas that are absent or unusable. The `*` of a plain `EXISTS` records nothing, which [exposed a missed conflict](bug-new-column-rebinds-name.md). The ids are hashes, whose collisions can only add a conflict. A statement on the default path has none.

This also closes three missed conflicts: a new column under `row IS NULL`, a table that shadows another under a path that the transaction has since left, and a function that `SET SCHEMA` moves.

**Rejected.** Comparing with the session's path at the time of validation, for functions too. `SET LOCAL` and a function's own `search_path` would then hide conflicts.

**Test.** `a_writer_conflicts_with_ddl_that_binds_its_query_differently`.
