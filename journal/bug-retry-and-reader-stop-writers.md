# An idle retry, or the read-only user, stopped all writers

**Found by** the independent testers of transactions, clients and histories, and the design review (models).

**Symptom.** After one conflict in `BEGIN; SELECT ...; UPDATE ...`, no other session could write until that client
committed. The read-only user could stop the writers by a retry, by advisory locks in a function, and by a
`DO` block that sleeps.

**Cause.** The database lock of a retry lasted until the transaction ended. Neither it, nor the commit lock, nor
pinning asked whether the transaction can write.

**Fix.** Before any wait for the client, and at the end of the request, the retry becomes an ordinary
transaction: it exchanges the database lock and its table-wide page locks for the shared ones. It has row
locks and a history anyway. A read-only transaction takes no such lock, and one that has only read never
takes the commit lock. A plan no longer makes a writer merely because a function contains a word such as
`EXECUTE`.

**Rejected.** Restarting once more without the lock: output may already have left.

**Tests.** `a_retry_stops_no_writer_while_it_waits_for_its_client`,
`reader_that_keeps_taking_new_locks_delays_no_commit`, `report_whose_function_could_write_stays_a_reader`,
and the generated `ordered_transfers`.
