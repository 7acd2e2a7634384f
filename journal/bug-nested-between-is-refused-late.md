# Nested `BETWEEN SYMMETRIC` computed for seconds before its refusal

**Found by** a model, in an earlier review; the README listed it as a known issue.

**Symptom.** Ten nested levels took 5 s to reach 54001.

**Cause.** Each level binds its operand four times, and the limit of 2,000,000 elements was checked only as they accumulated.

**Fix.** While the binder binds the first copy of an operand, it knows how many will follow, at all enclosing levels. It refuses once their product with the copy's size exceeds the limit. That is a lower bound, so it refuses nothing that worked.

**Test.** `refuses_nested_repetitions_before_it_binds_them`.
