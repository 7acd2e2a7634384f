# The function of a check missed its transaction's increment

**Found by** an independent tester (a model).

**Symptom.** A stable function in a `CHECK` saw a balance from before the debit, and the row passed. A second increment of such a table got 27000.

**Cause.** An update with such a check runs as an ordinary one, but its command still began as a shared increment, which leaves earlier increments pending.

**Fix.** The step that chooses the ordinary update also turns the sharing off.

**Test.** `function_of_a_check_sees_the_pending_increments`.
