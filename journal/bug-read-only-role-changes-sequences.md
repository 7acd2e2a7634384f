# `SET ROLE` to the read-only user could change any sequence

**Found by** an independent tester (a model).

**Symptom.** A member of that role called `setval`, and the owner's next inserts failed with 23505.

**Cause.** The privilege check was skipped for that role, so that the check for a read-only transaction would choose the error. Only its login has such transactions.

**Fix.** The privilege is always checked. The login decides only which error reports the denial.

**Test.** `the_read_only_role_changes_no_sequence`.
