# A step of the owner's clock dated payments an hour ahead

**Found by** an independent tester (a model).

**Symptom.** One compute node's wall clock stepped five times under load. 36 payments were dated an hour ahead, and `now()` then stepped back.

**Cause.** SQL times were the wall clock plus a correction, which followed a step only at the next tick.

**Fix.** They are `CLOCK_BOOTTIME` plus an offset, as the times of log records already were. Only the median of the log nodes' clocks changes that offset.

**Test.** `tests/known_issues/backups/owner_clock_step_reorders_times.py`.
