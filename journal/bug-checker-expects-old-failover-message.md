# The checker expected an old message

**Found by** a run of the independent suite `network` on a busy machine.

**Symptom.** Five `unexpected 40001` violations while zones were partitioned repeatedly.

**Cause.** A request that is in flight through several failures of its owner is [not repeated again](../docs/sessions.md#limits-on-retries). The checker allows that 40001 by its detail, whose text had changed when [a crashed request stopped running on a second node](bug-crashed-request-runs-on-second-node.md). The case is rare, so later runs passed.

**Fix and test.** `tests/independent/checker.py` has the current text.
