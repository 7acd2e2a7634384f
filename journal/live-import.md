# Moving a tenant in without stopping it

An import needed the application's writes to stop for the whole copy. The goal is under 5 s without writes.

| Question | Chosen | Other options, rejected by reasoning |
|---|---|---|
| Who pulls the changes | The command | A subscription on the compute node would make serving nodes dial hosts that tenants name, and store their passwords |
| How | `psql` polls `pg_logical_slot_peek_binary_changes`, and advances the slot after the copy has committed | A native replication connection would need libpq's URLs, password files and TLS options a second time. `pg_recvlogical` confirms what it has written to its output, not what was applied. The cost: each poll decodes again from the slot's restart position |
| The copy's transactions | 500 statements each, with the position in the same commit | The source's own would put a large transaction under the limits of one commit, and cost a quorum round for each small one. Nobody reads the copy, so its intermediate states do not matter |
| When to verify | Before the pause, against the snapshot of a temporary slot, with the copy applied exactly to that slot's position | Inside the pause, it would take as long as reading all rows |
| Stopping writes | A statement trigger per table, each in its own transaction | A session can override `default_transaction_read_only`. `REVOKE` does not bind superusers. One `LOCK TABLE` of all tables deadlocks with writers, and ends with the session |

With four writers that make 2,000 changes a second, the lag was 0.4-0.5 s, which is the poll interval. A transaction of 60,000 inserts raised it to 2.4 s. The pause took 0.2 s. All are from one run of a development build on a busy machine.

## What failed

The first version locked the source's tables before it ran `pg_dump`, as the plain import does. A `TRUNCATE` queued behind those locks, and `pg_dump` behind the `TRUNCATE`. PostgreSQL cannot see that the first session waits for the third, so the source's writers hung. The live import now takes no lock before the dumps have ended. A table that is truncated after the snapshot then looks empty, which is harmless because the truncation is replayed. The plain import gives `pg_dump` a lock timeout.
