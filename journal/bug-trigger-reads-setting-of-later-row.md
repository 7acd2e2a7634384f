# A trigger read the setting of a later row

**Found by** the independent tester of SQL answers (a model).

**Symptom.** With `INSERT ... SELECT set_config('app.request', id::text, true) FROM requests`, the trigger of every row read the last id. `currval` and `lastval` did the same.

**Cause.** The source ran to its end first, and the check of call order tracked only tables.

**Fix.** A call in the select list is [computed with its row](bug-source-calls-precede-triggers.md), which gives PostgreSQL's answer. Elsewhere the check now tracks settings and sequences, and gives 0A000 if a later row has changed the value. A call that sets the same value again, or restores it, is no change.

**Open.** The check misses a setting that a `STABLE` function of the source reads, the implicit use of a setting such as `TimeZone`, a `WITH` query that is not the outer loop of its reader, and a statement's fifth and later sources that change only such values.

**Tests.** `trigger_does_not_read_the_setting_of_a_later_row` and `refuses_currval_that_would_have_the_value_of_a_later_row`.
