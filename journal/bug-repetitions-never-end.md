# Replays and repeated statements ran for ever under the commit lock

**Found by** the independent tester of transactions (a model), and the design review.

**Symptom.** `COMMIT` spun and stopped every other commit, after a function with a polling loop or a retry loop.
So did a statement with `setval` beside `nextval`. A polling `DO` block blocked the write that it awaited.

**Cause.** A replay has a fixed snapshot and skips `pg_sleep`. It skipped a `SKIP LOCKED` row in every iteration,
and got zeros once its recorded random values ran out. The only remedy for a stale run was the commit
lock, which does not stop `nextval`. A block that slept past a commit was pinned, with locks on what it read.

**Fix.**
- A replay may do four times the work of the original run, plus a constant. Work is counted in interrupt
  checks, so the bound depends on no clock, and covers loops that make no recorded call.
- Skips are counted for each row. Random values come from one recorded seed, which also removes the
  limit of about 3 million calls for a statement.
- After a `setval` conflict, the next run holds a lock that `nextval` probes. It is a retained lock, so
  it is released before any wait, and is in no deadlock.
- A block that has not written moves to the newest snapshot in place. A pinned one releases its read locks
  while it sleeps.
- A statement or commit fails after 1,000 attempts without progress.

**Cost.** A query whose table has grown a lot before the commit gives 40001 even if its result is the same.

**Tests.** `repetition_bounds` in the engine's `transactions` suite.
