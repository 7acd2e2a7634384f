# ActiveRecord lost the default of an interval column

**Found by** an independent tester of a platform's applications (a model).

**Symptom.** Under `IntervalStyle = iso_8601`, `pg_get_expr` gave `'30 days'::interval`, which ActiveRecord reads as no default, so it stored NULL.

**Cause.** The stored text was returned as it is.

**Fix.** `apply_output_settings` prints the `interval` and `timestamptz` constants of defaults, constraints and indexes with the session's style and time zone.

**Test.** `print_time_constants` in `tests/migration/compare_migration.py`.
