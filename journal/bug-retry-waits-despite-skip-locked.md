# A repeated request waited for a row in spite of `SKIP LOCKED`

**Found by** the independent tester of transactions (a model).

**Symptom.** A request in one round trip ran again for an early id. Another session had got one of its rows in between,
and the request waited for that transaction, although it used `SKIP LOCKED`, `NOWAIT` or `set_config('lock_timeout', ...)`.

**Cause.** The second attempt first waited for all row locks of the first, before any of its statements ran.

**Fix.** An attempt that has limited a wait in one of these ways, or has tried an advisory lock, saves no row locks.
Leaving out only the claimed rows would not do, because the other rows may depend on which job was claimed.

**Cost.** Such a retry requests the database lock, which delays other writers for up to 20 ms beside an open one.

**Test.** `a_request_that_runs_again_for_an_early_id_keeps_its_limits_on_lock_waits`.
