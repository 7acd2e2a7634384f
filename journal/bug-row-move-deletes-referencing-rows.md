# Moving a row between partitions deleted the rows that referred to it

**Found by** an independent tester (a model).

**Symptom.** A key with `ON DELETE CASCADE` referred to a partitioned partition. An `UPDATE` of the root moved a row inside that partition, and the referencing row disappeared.

**Cause.** A move counted as an update only for keys to the named table and its ancestors.

**Fix.** It is an update for a key to any ancestor of the leaf. A row that leaves such a referenced partition gets PostgreSQL's 0A000.

**Rejected.** Treating the leaving row as an update too. Its key can stay equal, so no action would run, and the referencing row would be an orphan.

**Test.** `row_move_inside_referenced_partition_is_an_update` and the section `row_moves` of `tests/conformance/definition/opened_tables.sql`.
