# A legal allocation near the memory limit counted as a crash

**Found by** the developers (models); the manual described it.

**Symptom.** A statement that added 32 MiB after its cancellation was recorded as a crash, although it then ended with 53200. Two such records quarantine a database.

**Cause.** The cancellation went through the event loop, which the statement held. The allowance was also smaller than one legal value.

**Fix.** The watchdog blocks the database's account itself, until the event loop has delivered the cancellation, so the next charge fails. The allowance is 5% of the limit, between 32 and 128 MiB. That is less than the 7% between cancellation and report, so a steady leak is reported as early as before.

**What remains.** Below 1.3 GiB the allowance is under 64 MiB. A larger one would let the kernel kill such a node before it has reported. Recording the crash on the node's disk and reporting it after a restart would count only real kills, but a node that is not restarted would then protect no other.

**Tests.** `allows_one_value_of_the_largest_size_after_a_cancellation`, `only_the_blocked_owner_cannot_grow`.
