# A pinned transaction stopped writers for 37 s after a takeover

**Found by** the `large` suite of the independent check, which a model wrote.

**Symptom.** A large transaction was retried on the new owner, and the other writers of its tables waited for 37 s. A database must accept writes within 30 s.

**Cause.** It fetched its pages one at a time while it held the page locks of those tables.

**Fix.** In the first minute of an epoch, a pinned transaction that waits for a page after writers have waited for 10 s in total loses the contended page locks, and the database lock if it has that. It can then neither commit nor leave its snapshot. Its statement runs to the end, which fills the cache, and gets 40001. The server's next retry takes no database lock. Locks that PostgreSQL would hold too are kept.

**Rejected by reasoning.** Cancelling the statement makes each retry stop the writers again. A bound at all times would fail every long migration beside a writer. Letting the transaction commit after the writers requires that no reader has seen their commits without its own, and readers are not tracked.

**Cost.** Such a transaction gets 40001 where it used to commit, also after a handoff.

**What remains.** On cached pages, and after that minute, writers wait for the end of the transaction. `pinned_reader_stops_writers.py` shows it.

**Tests.** `stall_limit` in the engine's `transactions` suite.
