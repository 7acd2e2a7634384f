# A deferrable exclusion constraint committed an overlap

**Found by** an independent tester (a model).

**Symptom.** A statement inserted two ranges inside a committed one, and a trigger deleted the lower between their checks. The upper one stayed.

**Cause.** A range is compared only with its neighbors in the index. The deleted row stood between the two that overlapped, and its own check found nothing to test.

**Fix.** The check of a removed row passes to its successor, after the pending events.

**Rejected.** Searching past all rows that the transaction has written makes a load of adjacent ranges quadratic.

**Test.** The section `deferred_exclusion` of `tests/conformance/definition/opened_tables.sql`.
