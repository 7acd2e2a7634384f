# An unprepared payment with an early id got 40001

**Found by** a model, during the work on [early values](bug-rebase-keeps-old-sequence-value.md).

**Cause.** An unprepared statement's constants become parameters. That hid from the access analysis that a query returns one row, or tests only a sign.

**Fix.** The 1 of `LIMIT 1` and a bound of 0 stay literal.

**Test.** `an_unprepared_posting_commits_behind_a_later_request_id`.
