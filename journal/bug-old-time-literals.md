# The upgrade bound old time literals wrongly

**Found by** the independent tester of operations (a model).

**Symptom.** After `ALTER DATABASE SET timezone`, a view of 0.1.0 with `'now'::time` had a constant, and a literal left of `BETWEEN` still followed each session's time zone.

**Cause.** A literal counted as constant if it had one value at two probe times, which were both midnight. A literal with two types got no binding.

**Fix.** The probes also differ in the time of day. A literal with several time types is bound as a local time with its offset, as in a new definition.

**Not fixable.** Until the database has a time zone, the literals follow the session, as they did in 0.1.0: that release did not store the zone of the session that created them.

**Test.** `binds_an_old_time_literal_that_has_two_types` and `an_old_now_keeps_following_the_time_of_day` in `crates/sql/tests/compiler/upgrade.rs`.
