# A view that cast `ROW(s.*)` prevented `DROP COLUMN`

**Found by** an independent tester (a model).

**Symptom.** `ALTER TABLE t DROP note` got 2BP01 under a view with `ROW(s.*)::t`.

**Cause.** The printer removed one item of the constructor for each dropped field, and a `*` stands for several. So the view depended on all fields.

**Fix.** The printer knows the width of each `*`, and omits those columns when it expands one. A view that was created before the upgrade was finished keeps its dependencies.

**Test.** `prints_a_row_with_a_star_without_the_dropped_fields`.
