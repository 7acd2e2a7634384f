# A worker got 40001 for claiming the oldest job

**Found by** the independent tester of applications (a model).

**Symptom.** procrastinate's workers exited with default settings.

**Cause.** Jobs commit out of id order. The replay of `ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` found an older
job that had committed since.

**Fix.** Until a replay has reached the rows that the original run claimed, it skips rows that are new to it.
`SKIP LOCKED` could already pass over a row that a concurrent transaction had locked, and had released
before this commit. The writer of a new row held its lock in the same interval, so the histories that this
admits have the same form. A statement that has run out of rows still fails on a phantom.

**Tests.** `claim_of_the_first_job_commits_although_an_earlier_job_has_appeared`.
