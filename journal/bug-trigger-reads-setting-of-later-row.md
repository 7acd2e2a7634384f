# A trigger read the setting of a later row

**Found by** the independent tester of SQL answers (a model).

**Symptom.** With `INSERT ... SELECT set_config('app.request', id::text, true) FROM requests`, the trigger of every row read the last id. `currval` and `lastval` did the same.

**Cause.** The source ran to its end first, and the check of call order tracked only tables.

**Fix.** A call in the select list is [computed with its row](bug-source-calls-precede-triggers.md), which gives PostgreSQL's answer. Elsewhere the check now tracks settings and sequences, and gives 0A000 if a later row has changed the value. A call that sets the same value again, or restores it, is no change.

In the reverse case, a `BEFORE` trigger changes a setting that the select list of an `INSERT` reads. SQLite read it once, and the check ignored `STABLE` functions. The read is now repeated for each row and logged, which gives 0A000.

SQLite materializes a joined or nested `WITH` query, and a joined subquery, before the first row. If no sort, grouping, `DISTINCT` or window separates it from the write, the check assumes that PostgreSQL has read only its first row. That also refuses a join for which PostgreSQL hashes the query, and gives every row the last value.

**Open.** The check misses a read that is in a sorted, grouped or nested source and has no column as an argument, or is two `STABLE` functions deep. It also misses the implicit use of a setting such as `TimeZone`, and a statement's fifth and later sources that change only such values.
It misses `currval` in a default if a window reads the `nextval` of a subquery one row ahead.

**Tests.** `refuses_session_value_of_a_later_row_of_a_joined_query`, `trigger_does_not_read_the_setting_of_a_later_row`, `refuses_source_that_would_miss_the_setting_of_a_trigger` and `refuses_currval_that_would_have_the_value_of_a_later_row`.
