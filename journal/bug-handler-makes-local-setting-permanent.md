# An exception handler made a `SET LOCAL` value permanent

**Found by** an independent tester (a model).

**Symptom.** After `SET LOCAL app.tenant`, a block set the same name without `LOCAL` and failed. Its handler left the local value as the session's, so a pooled connection kept that tenant after `COMMIT`. An undone `SET SESSION AUTHORIZATION` left the role `none`, which gave a restricted connection the owner's privileges. So did a pool's `SET SESSION AUTHORIZATION DEFAULT`, and a function's clause.

**Cause.** Handlers undid changes by assigning the former effective values again. That loses the difference between a session's and a local value, and it misses the second setting that `session_authorization` changes.

**Fix.** A block or a function with clauses saves a copy of all settings before its first change, as a savepoint does, and restores that. A reset of `session_authorization` resets `role` to its startup value. Clauses now take the path of `SET`, so they get its privilege check: any caller could switch off foreign keys through a function with `SET session_replication_role`.

**Rejected.** An undo log with both values of each name would copy less, but each new coupling between settings would have to remember it.

**Cost.** The first change in a block copies the session's map of settings, which is charged to the database.

**Tests.** `a_handler_restores_both_the_local_and_the_session_value`, `an_undone_change_of_the_session_user_restores_the_role`, `a_clause_needs_the_privilege_for_its_setting`.
