# READ COMMITTED rebased before every statement

**Found by** the independent testers of histories and transactions, and the design review (models).

**Symptom.** A `COPY` or a batch of inserts stalled beside one open writer. 356 single-row updates pinned their
transaction, which then blocked the table.

**Cause.** After any commit, the next statement copied all earlier rows to a new snapshot. Only pinning ended that,
and it waits for the open writers.

**Fix.** A writer keeps its snapshot if the tables that the statement opens are unchanged. A plain `INSERT`, and a
change of one row by its unique key, keep it even if they have changed: each lock is checked against the
recent commits. Any error, a row that is not found, or a sleep makes such a run stale.

**What remains.** A batch that queries a busy table between its writes still rebases each time, and is
pinned after 16 MiB of repeated history. The manual lists that threshold.

**Tests.** `read_committed_batch_is_not_rebased_for_each_statement`,
`read_committed_statement_without_a_rebase_sees_earlier_commits`.
