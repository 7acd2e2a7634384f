# A worker got 40001 for claiming the oldest job

**Found by** the independent tester of applications (a model).

**Symptom.** procrastinate's workers exited with default settings.

**Cause.** Jobs commit out of id order. The replay of `ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` found an older
job that had committed since.

**Failed attempt.** A replay skipped the rows that were new to it, until it had reached those that the original run claimed. The argument was that their writers had held them locked. The independent tester of that change (a model) drained a queue without a `LIMIT` and closed its batch, while another transaction added an earlier job to the open batch. Both committed, which is write skew. The change was undone.

**Still open.** Skipping new rows can be right only if the original scan stopped at its `LIMIT`, which the engine is not told.

**Tests.** `claim_that_has_run_out_of_rows_notices_a_new_row` guards against the write skew, and `tests/known_issues/applications/job_queue_worker_exits.py` shows the bug.
