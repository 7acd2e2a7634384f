# `ON CONFLICT` missed a partial index whose predicate was commuted

**Found by** an independent tester (a model), as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** `ON CONFLICT (key) WHERE high > low` got 42P10 for an index with `WHERE low < high`.

**Cause.** A comparison of two columns implied only an identical one.

**Fix.** It also implies the commuted and the weaker comparisons, and that its operands are not null.

**Open.** A comparison that converts a column, such as a `date` with a `timestamp`, does not prove that the column is not null.

**Test.** `infers_partial_index_from_commuted_or_stricter_comparison`.
