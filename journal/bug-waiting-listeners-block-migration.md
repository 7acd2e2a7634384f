# Listeners that wait for an advisory lock blocked a drain or a move

**Found by** the independent tester of histories (a model).

**Symptom.** Six listeners took one advisory lock in turn. A drain ended five of them with 08007, and a move was aborted. The same happened to listeners that ran `BEGIN`, `INSERT`, `NOTIFY` and `COMMIT` in separate round trips. No row was lost.

**Causes and fixes.** In each case the hold waited for something that only a held request could end.

| Cause | Fix |
|---|---|
| A waiter could continue on the next owner only if its session had no channel, lock or temporary object | It migrates with the state that it had before its request. The engine counts the request's acquisitions, which the retry repeats |
| A waiter's notifications were paused until the end of its statement | If its request began outside a block, the hold sends them. The client has no output of that request yet |
| A listener's first statement after `BEGIN` was held, and its notifications waited for its `COMMIT` | The hold admits it |
| A waiter in an open transaction needed an unlock that was held | A hold that follows a drain admits the holders of contended locks. Other holds do not, because a forced handoff would end a running holder |

**Not fixed.** A waiter whose lock is never released still counts as an open transaction if its block has run statements or has undelivered notifications, or if its request has released an earlier lock or changed its channels.

**Tests.** `a_waiter_keeps_the_state_that_it_had_before_its_request` and the three tests after it in `crates/session/tests/simulated_cell/migrations.rs`.
