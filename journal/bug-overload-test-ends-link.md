# The test of overload ended its gateway's link

**Found by** the audit of the tests (a model): `overload_refuses_statements_but_keeps_transaction_boundaries` had passed only after its turns were shortened from 100 ms to 25 ms.

**Symptom.** With the long turns, the gateway moved its link to a relay and back, and sent all 1,500 requests again.

**Cause.** The test's gateway delivered missed ticks in a burst. It counted six ticks of silence in four turns, and took its own delay for the compute node's. A gateway process counts a long turn as one tick, so the fault was in the harness.

**Fix.** The test's gateway treats missed ticks as the process does, and the turns last 100 ms again. That passed with 40 combinations of seeds and phases of the ticks.

**Test.** The same, which fails with the burst.
