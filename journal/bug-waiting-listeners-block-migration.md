# Listeners that wait for an advisory lock block a drain or a move

**Found by** the independent tester of histories (a model).

**Symptom.** Six listeners took one advisory lock in turn. A drain ended five of them with 08007, and a move was aborted. No row was lost.

**Cause, from the code.** A waiter can continue on the next owner only if its session has no retained state. A listener has some, so its wait counts as an open transaction, while the hold delays the holder's unlock.

**Not fixed, and not attempted.** Migration omits sessions with a running request, so treating the waiter as idle would lose its channels. Either such a request must be rolled back before the migration, or the hold must admit the holders of contended locks.

**Test.** `busy_listeners_block_migration.py` is expected to fail.
