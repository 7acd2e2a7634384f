# A `COPY` outside a transaction block got 40001

**Found by** the independent tester of drivers (a model).

**Symptom.** A `COPY` of two rows failed when another session changed a row that its trigger had read.

**Cause.** The server repeats a transaction only within one request, and the data of a `COPY` always arrives in later ones.

**Fix.** The session keeps up to 8 MiB of the data. After a conflict it rolls back, only collects the rest, and runs the statement again when all has arrived.

**Rejected.** Pinning such a `COPY` from the start, or repeating it at once under the database lock, would stop other writers while it waits for its client.

**Cost.** The kept data is charged to the database's memory. If that is short, or the data is larger, a conflict still gives 40001.

**Test.** `repeats_copy_outside_a_block_after_a_conflict`.

**A bug of the fix.** Its independent tester (a model) changed a column from `integer` to `real` during a binary `COPY`. The rollback released the table, and the second run stored 500 as 7.0e-43. A `COPY` whose columns have changed now gets the 40001. `does_not_repeat_copy_with_other_column_types` shows it.

The same tester got the notices of the discarded run too, which `repeated_copy_sends_only_the_notices_of_its_last_run` shows.
