# A trigger read the setting of a later row

**Found by** the independent tester of SQL answers (a model).

**Symptom.** With `INSERT ... SELECT set_config('app.request', id::text, true) FROM requests`, the trigger of every row read the last id. `currval` and `lastval` did the same.

**Cause.** The source ran to its end first, and the check of call order tracked only tables.

**Fix.** A call in the select list is [computed with its row](bug-source-calls-precede-triggers.md), which gives PostgreSQL's answer. Elsewhere the check now tracks settings and sequences, and gives 0A000 if a later row has changed the value. A call that sets the same value again, or restores it, is no change.

In the reverse case, a `BEFORE` trigger changes a setting that the select list of an `INSERT` reads. SQLite read it once, and the check ignored `STABLE` functions. The read is now repeated for each row and logged, which gives 0A000.

**Open.** The check misses a read that is in a sorted, grouped or nested source and has no column as an argument, or is two `STABLE` functions deep. It also misses the implicit use of a setting such as `TimeZone`, and a statement's fifth and later sources that change only such values.
It ignores a `WITH` query that is not the outer loop of its reader. PostgreSQL reads that query row by row or all at once, depending on its plan, so a refusal would include statements that are right. No fix was tried. `answer_differs_from_postgres.py` shows it.

**Tests.** `trigger_does_not_read_the_setting_of_a_later_row`, `refuses_source_that_would_miss_the_setting_of_a_trigger` and `refuses_currval_that_would_have_the_value_of_a_later_row`.
