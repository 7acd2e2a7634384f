# A transaction read under one policy and deleted under another

**Found by** an independent tester (a model).

**Symptom.** A role archived the rows that it saw, and deleted all that it saw. After an `ALTER POLICY` between the two, 2 of 3 rows were in neither table.

**Cause.** The first write moved to the newest catalog. The comparison of the two catalogs knew views, functions, columns and partitions, and took every other kind of object as harmless.

**Fix.** The comparison has an arm for each kind of object, and the file denies wildcard arms, so a new kind does not compile without a decision. Policies, row security, owners, roles, types and the case mapping now conflict. Each statement records its tables when it starts, because `USING (false)` leaves no scan.

**Test.** `a_writer_conflicts_with_a_change_of_the_policies_that_it_has_read_under`.
