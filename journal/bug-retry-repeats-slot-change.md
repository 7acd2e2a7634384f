# A takeover repeated the creation or removal of a slot

**Found by** an independent tester (a model) of failovers.

**Symptom.** The call took effect, and its retry failed with 42710 or 42704.

**Cause.** These commit by themselves, without a receipt.

**Fix.** They are recorded at the gateway like a signal, so the retry gets the takeover's error. An advance and a temporary slot can be repeated, and still are.

**Test.** `a_retry_does_not_repeat_a_change_of_a_slot`.
