# A worker got 40001 for claiming the oldest job

**Found by** the independent tester of applications (a model).

**Symptom.** procrastinate's workers exited with default settings.

**Cause.** Jobs commit out of id order. The replay of `ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` found an older
job that had committed since.

**Failed attempt.** A replay skipped the rows that were new to it, until it had reached those that the original run claimed. The argument was that their writers had held them locked. The independent tester of that change (a model) drained a queue without a `LIMIT` and closed its batch, while another transaction added an earlier job to the open batch. Both committed, which is write skew. The change was undone.

**No fix without skipping.** The worker could precede the late job's transaction in the serial order, but a reader
between their commits sees the late job and the unclaimed one. Readers never wait or fail. The only serial order is
thus that of the commits, in which the claim skips a row that an overlapping transaction had locked. A replay already
did that for rows whose lock the original run had met.

**Fix.** The compiler reports the `LIMIT` of a query with `SKIP LOCKED`. A replay skips the rows that commits have written
since the original run, if every such query of the statement reaches its `LIMIT` in both runs. The commit fails if
the writer of a skipped row has read a table that the worker writes, which is the cycle of write skew.

**What still gets 40001.** A claim that locks rows of two tables, is correlated or has an `OFFSET`; a producer that searches the queue;
and an older job that becomes eligible through another row, as when procrastinate frees a job's lock.

**Tests.** `claim_that_has_reached_its_limit_skips_an_older_row_unless_that_is_write_skew` and
`claim_that_has_run_out_of_rows_notices_a_new_row`. Two procrastinate workers then ran 1,698 jobs in 60 s without an error.

**A gap in the fix.** A tester (a model) got write skew with a producer that read its row `FOR SHARE`, because that lock ends
with its commit. Locking look-ups and `ON CONFLICT` now count as reads. A job that is retried by an update can therefore fail a claim.

**A second gap.** The replay also skipped a row that was inserted after the claim, and so had never been locked. A reader could see that row without the worker's writes, which no serial order explains. A replay now skips a row only if its writer's last statement that wrote that table ended before the claim began. Dating only the writer's last write to any table made the workers exit again, because a payment defers its job first. The test above now opens its producer before the claim, and `claim_notices_a_row_that_was_inserted_after_it` expects 40001 for the other order.

**Two more gaps.** A review (by a model) found that a row which the producer only locked after the claim was skipped too. A new lock now dates
its table like a write (`claim_notices_a_row_that_was_locked_after_it`). And a replay skipped its own row under `FOR KEY SHARE` if another commit had
updated it, which gave 40001 (`claim_keeps_its_row_that_another_commit_has_updated_beside_the_key_lock`).

**Gaps in the dating.** A review (by a model) found claims that skipped a row which had never been locked, so that an older job stayed behind a newer one.

- SQLite reuses the rowid of a deleted last row. A new job then inherited the recorded skip of the old one, or the early write of its deleter.
  An insert now voids both (`claim_notices_a_new_row_with_the_rowid_of_one_that_it_could_skip`).
- A claim on an old snapshot skipped a job that had committed before the claim was sent. The writer must now commit after the claim begins, and such a
  claim first moves to the newest version (`claim_finds_a_row_that_was_committed_between_its_snapshot_and_it`).

The review found no double claim: a row's lock is held until the commit. A job that sorts earlier and appears after the claim still gives 40001,
for the reason under "No fix without skipping" (`claim_gets_40001_for_new_job.py`).
