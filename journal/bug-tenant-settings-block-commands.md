# A tenant's settings blocked operators' commands

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `db migrate` got 53300 at a `CONNECTION LIMIT`. After `ALTER DATABASE ... SET role`, `db disconnect` and restores got 42501.

**Cause.** Each command overrode its own selection of settings after its login.

**Fix.** `sql_client.rs` gives every connection the operator's application name and settings in its startup message, so they apply to the first statement and survive `DISCARD ALL`.

**Test.** `fleet_migrations::ignores_role_and_limits_of_tenant`, in `crates/celldb/tests/operations`.
