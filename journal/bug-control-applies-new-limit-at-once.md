# Control applied a new database limit before `config apply`

**Found by** the independent tester of operations (a model).

**Symptom.** After an upgrade, `db create` answered `the pool is full` while `status` showed 45 of 695 databases.

**Cause.** Control computed the limit from its configuration, and the cell and `status` from the plan in the map.

**Fix.** Control uses the map's plan too, if it has one.

**Test.** `keeps_database_limit_until_configuration_is_applied` in `crates/celldb/tests/operations/databases.rs`.
