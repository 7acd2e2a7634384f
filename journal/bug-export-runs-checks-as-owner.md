# An export ran a role's check function as the owner

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A role's function read a table on which the role had no privilege, while an operator ran `db export`.

**Cause.** The export evaluated every check in its own session, to find those that old rows violate.

**Fix.** It no longer evaluates a check that calls a user's function, casts to a user's type, or calls `set_config` or a `pg_` function. The load tests those, as it already did. The load now also adds a foreign key as `NOT VALID` if rows violate it, which the replica role permits.

**Rejected.** `SET ROLE` to the table's owner, which the function could reset.

**Test.** `check_export_runs_no_function` and the case `violated_foreign_key` in `tests/migration/check_export.py`.
