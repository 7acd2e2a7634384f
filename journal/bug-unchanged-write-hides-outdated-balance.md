# A write of an unchanged value hides an outdated balance

**Found by** the independent tester of client histories (a model).

**Symptom.** `SELECT set_balance(payer, funds - amount) FROM (SELECT *, get_balance(payer) AS funds FROM request) due JOIN approval USING (id)` applied two debits of 60 to an integer balance of 120, and left 60. PostgreSQL leaves 0. Unequal amounts and a `numeric` balance get 0A000. The second release has the bug too.

**Cause.** By reading: the statement's write log omits columns whose value is unchanged, so the second write is not compared with the outdated call.

**Open.** Matching outdated calls by the assigned columns should fix it, and has not been tried. There is no test.
