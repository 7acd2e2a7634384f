# A move restarts the timeouts of a waiter for an advisory lock

**Found by** the independent tester of histories (a model).

**Symptom.** With `lock_timeout` or `statement_timeout` at 10 s and a move after 6 s, `pg_advisory_lock` fails after 17.1 s, with the right SQLSTATE. Without the move it fails after 10.0 s. A drain uses the same code.

**Cause.** This is a regression from the migration of sessions. A request that only waits for an advisory lock no longer counts as an open transaction, and runs again on the next owner. Its timers are in the old owner's memory, and `Retry` has no elapsed time, so both start again.

**Failed attempt.** `count_open_transactions` counted every waiter that has either timeout. Both waits then ended after 10.0 s. But one waiter with `statement_timeout = '5min'` aborted an unforced move after 60 s, which otherwise takes under 1 s. By the code, a drain would still restart the timers after its grace period. The change was reverted.

**Fix.** The old owner sends the waiting statement's position in the request, the lock's key and the elapsed time of both timers in `GatewayCall::AdvanceRetry`. The gateway keeps them in `Retry`, and the next owner subtracts them once, for that statement and lock. The age of the request cannot replace them: earlier statements and waits of the same request would make a timeout expire too soon.

**Cost.** Two messages of wire version 4 have a new field. The time between the two owners is not counted, as for every request that a gateway holds.

**Tests.** `a_waiter_keeps_the_elapsed_time_of_its_timeouts` and `elapsed_time_applies_only_to_the_statement_and_the_lock_that_have_waited` in `celldb-session`.
