# A name in a `regclass` parameter was not validated

**Found by** an independent tester (a model), as a lead from one run.

**Symptom.** A serializable writer bound `savings` to a `regclass` parameter, and never printed it. Another transaction read the writer's table and renamed `savings`. Both committed, although no serial order gives those results. `regtype` behaved the same.

**Cause.** A cast records its look-up as a catalog query. Bind converts parameters outside the executor, and recorded only a failure.

**Fix.** Bind records the same query as the cast, for every type of object name. Only a transaction that validates its reads records it: recording also fixes the snapshot, and a read-only transaction that has just waited for a lock must still be able to choose a later one. Recording a use of the whole catalog would have been shorter, but would fail a payment that calls `nextval($1)` on unrelated DDL.

**Cost.** One recorded query per such parameter, not measured. As after a cast, more than 1,024 of them, apart from close repetitions, conflict with any DDL on a permanent object. The snapshot is fixed at the Bind instead of the Execute.

**Test.** `a_writer_conflicts_only_with_ddl_that_changes_the_object_of_its_parameter`.
