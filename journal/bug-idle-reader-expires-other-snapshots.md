# One database's idle reader expired the snapshots of another

**Found by** an independent tester of limits (a model).

**Symptom.** While one database kept 240 MiB of old page versions, 7 of another's 30 reports got "snapshot too old".

**Cause.** Above the node's 256 MiB, only the database that committed had to spill, and it has eight files. The pages that wait for the disk had the same fault: the file that found the queue full failed, whoever had filled it.

**Fix.** The database with the most versions spills. One that holds at most half of the limit loses a snapshot only if no other can spill. A database with more than half spills even if its versions belong to few pages, which had no bound before. A full queue fails the largest file of the database with the most waiting pages.

**Test.** `idle_reader_of_another_database_expires_no_snapshot`. The rule for the queue has no test of its own.
