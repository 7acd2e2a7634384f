# A buffered source committed wrong rows

**Found by** the independent tester of answers (a model).

The source of a write runs to its end before the first row is written, and PostgreSQL alternates.

| Symptom | Cause | Fix |
|---|---|---|
| `WHERE amount < 50 OR is_within_limit(amount)` paid 130 with a limit of 100 | The first call could read the target, although only the first row is safe | A volatile call after a buffered row gets 0A000 if it reads the target |
| A default with `currval` stored the last row's value in every row | The source had made all its `nextval` calls | 0A000 for a buffered source of several rows, if a default or `RETURNING` reads a sequence that it advances |

**Open.** No fix was tried for these. Streaming the source needs a proof that no trigger writes what it scans.

- `lastval`, and a sequence or a setting that a trigger or a function uses: the check of call order tracks only tables.
- A unique check is not logged as a read.
- SQLite buffers the input of a window and a materialized subquery before the source has a row.

**Tests.** `refuses_only_call_if_it_would_miss_an_earlier_row` and `refuses_currval_that_would_have_the_value_of_a_later_row`.
