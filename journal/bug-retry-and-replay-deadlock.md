# A retry and a replay caused deadlocks that PostgreSQL does not have

**Found by** the independent tester of locks (a model).

**Symptom.** The holder of an advisory lock got 40P01 at its first write. A `COMMIT` after `ON CONFLICT DO NOTHING` got
40P01, although all transactions used their rows in one order.

**Cause.** The server's retry kept the database lock while it waited for the advisory lock. A replay probed the conflicting
row again, while it held the locks of later statements.

**Fix.** A retry lets the writers continue before it waits for an advisory lock. The holder's write could then fail every
retry, so it first queues for the advisory locks for which its last attempt waited. They are optional until it
requests them. A replay probes no key, because it precedes any open writer in the serial order.

A retry also lets them continue before it waits for a table lock, because the holder of `LOCK TABLE` may not have written yet.
It then keeps no lock on that table's pages, which the holder's DDL needs.

**Tests.** `a_retry_that_waits_for_an_advisory_lock_lets_its_holder_write`, `replay_does_not_wait_for_the_writer_of_a_duplicate_key`,
`exclusive_transaction_admits_writers_while_it_waits_for_a_table_lock`.
