# An export succeeded, but its dump did not load or gave other answers

**Found by** the independent testers of backups and of the operator's tools (a model).

**Symptom.** Loads failed on a domain's comment, on checks that read the time zone, a setting or the clock, on a table named like a built-in type, on a view over a row with a checked domain, on a widened identity sequence and on a `regclass` that names an index. Copies lost their `"$user"` schema, the serializable default and the order of their foreign keys.

**Cause.** The dump ran in a session of its own making, with UTC and the path `public`, and assumed that a check without a user's function always passes.

**Fix.** The load has the database's settings, and the export searches every check for violations under the same ones. A check whose result can change until the load is added by a block that repeats the search. Views and functions follow the checks of domains unless those may need them, and precede the rows if a column can name them. Foreign keys and indexes keep the order of their creation.

**Rejected.** Adding the check and catching its error: celldb cannot roll back failed DDL in an exception block. Failing the export for `current_user`: the tenant could then not leave, and the role is chosen only by the load, so that is a warning.

**Regression.** The independent tester of the operator's tools (a model) found that a valid check whose function locks a row was dumped as `NOT VALID`: the search took its own transaction's 25006 for a violation. Such a check is now left to the load's test. `keeps_check_valid_whose_function_locks_a_row` shows it.

A view with a call in a refused position also stopped the export, which reads each view to validate it. That read now runs in a savepoint, and this refusal is ignored (`view_with_refused_call`).

**Cost.** One more scan of each table with checks. A load into PostgreSQL always needs the database's owner.

**Test.** The cases of `tests/migration/check_export.py` compare each database with its copies in PostgreSQL and celldb.
