# After a rollback, a new database had another tenant's rows

**Found by** an independent tester (a model) of replication.

**Symptom.** The snapshots of the map's members were 3 s older than the others. After `accept-state`, 4 of 8 new databases had the tables of databases that the map had lost.

**Cause.** The map allocated the lost ids again, in the same groups, which still had their pages.

**Fix.** The map's owner raises `last_database_id` to the time in microseconds when a state is accepted. It also does so before each allocation while a rollback is recorded, or in the first process of a new incarnation.

**Rejected.**
- Raising it when the rollback is recorded. Skipped ids count as deleted, so a full disk would free pages that an operator can still recover by starting the current disks.
- A random token in page 0 needs a format change, and would not protect another cell's forward to a lost id.

**Test.** `late_replica_discards_its_fork_and_lost_database_ids_are_not_reused`.
