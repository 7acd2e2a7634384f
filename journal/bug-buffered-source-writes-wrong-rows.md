# A buffered source committed wrong rows

**Found by** the independent tester of answers (a model).

The source of a write runs to its end before the first row is written, and PostgreSQL alternates.

| Symptom | Cause | Fix |
|---|---|---|
| `WHERE amount < 50 OR is_within_limit(amount)` paid 130 with a limit of 100 | The first call could read the target, although only the first row is safe | A volatile call after a buffered row gets 0A000 if it reads the target |
| A default with `currval` stored the last row's value in every row | The source had made all its `nextval` calls | The same as for [a setting](bug-trigger-reads-setting-of-later-row.md) |

Siblings: [a unique check](bug-unique-check-is-no-read.md) and [a check that SQLite buffers](bug-buffered-check-passes-overdraft.md).

**Tests.** `refuses_only_call_if_it_would_miss_an_earlier_row` and `refuses_currval_that_would_have_the_value_of_a_later_row`.
