# `ALTER ROLE ... IN DATABASE ... RESET` removed a general setting

**Found by** an independent tester (a model) of clients.

**Symptom.** `IN DATABASE shop RESET ALL` also removed the role's `default_transaction_read_only`, which had been set without that clause.

**Cause.** A role belongs to one database, so both forms changed one map.

**Fix.** A value without `IN DATABASE` is also stored under a prefixed name, and a reset with that clause returns to it.

**Rejected.** With a second map for `IN DATABASE`, the values that the previous release has stored with that clause could no longer be reset by it. A restore's corrections of `role` and `search_path` would also have to know the level.

**What remains.** A later general `SET` replaces a value that was set `IN DATABASE`, which wins in PostgreSQL.

**Test.** `reset_in_database_keeps_general_settings`.
