# A daily counter got 40001

**Found by** the independent tester of the last fixes (a model). No release has this bug.

**Symptom.** After an insert with a serial id, `SET day = current_date` with the test `day < current_date` failed behind a
later commit of that row, even with equal dates. `now()::date` and `date_trunc('day', now())` had the same cause.

**Cause.** `report_row` evaluated only immutable bounds, and assumed that the column
[exceeds any other one](bug-early-id-guard-skips-credit.md).

**Fix.** If the statement assigns the bound, `report_row` also evaluates the time of the transaction, with casts,
`date_trunc` and `AT TIME ZONE`. A column with a higher value still gives 40001.

**Limit.** Other stable bounds, such as `current_date + 1` or `to_char(now(), ..)`, are still unknown.

**Test.** `compares_column_with_the_value_of_a_transaction_time_bound`.
