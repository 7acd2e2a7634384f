# A batch with enough funds was refused

**Found by** the independent tester of late fixes (a model). No release has it.

**Symptom.** After the fix for [buffered checks](bug-buffered-check-passes-overdraft.md), a repeated payer got 0A000 despite enough funds. It took a check that names `info` or `clock_timestamp`, or logs rejections, or whose result is tested with `IS NOT NULL`, compared with a subquery or `CASE`, or is an output of a subquery.

**Cause.** A word in the body decided whether the check could run again. Outside a simple inequality, any change of the result counted.

**Fix.** A repeated call [stops before a write](bug-repeated-check-has-side-effects.md), so those words no longer matter. Null tests are repeated, and a subquery, `CASE` or `COALESCE` without volatile or user-defined calls is an input of the repeated comparison. For a numeric output that is neither returned nor stored, only the sign is compared, also after the row's own write. An overdraft below zero is still refused.

**Open.** A threshold on such an output is missed if the sign stays, as in the releases. Matching a later condition with the call that produced its column was not tried. Still refused despite enough funds: a balance in a row comparison, in `ANY` or in a sum of two checks, and a check with `EXECUTE`, random values, advisory locks or `set_config`.

**Tests.** `accepts_covered_batch_whose_subquery_outputs_the_balance`, `accepts_null_test_of_a_changed_balance` and `refuses_buffered_check_only_if_a_debit_changes_its_result`.
