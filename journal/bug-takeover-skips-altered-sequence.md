# After `ALTER SEQUENCE`, a takeover skipped 90,000 values

**Found by** an independent tester (a model).

**Symptom.** A sequence's increment was lowered from 10,000 to 1, and its owner was killed. The next value was 90,002, although the manual allows a gap of 1,024. With a lowered maximum, the position could exceed it.

**Cause.** The logged reservation outlived the options for which it had been computed.

**Fix.** The commit that changes a sequence ends its reservation, and logs the exact position.

**Test.** `a_takeover_skips_no_values_that_a_former_increment_has_reserved`.
