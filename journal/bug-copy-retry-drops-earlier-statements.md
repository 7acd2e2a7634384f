# The retry of a `COPY` discarded the earlier statements of its transaction

**Found by** an independent tester (a model).

**Symptom.** A client sent an `UPDATE` in the extended protocol without a Sync, and then `COPY FROM` in a Query message. After a conflict, both reported success, and only the copied rows were stored.

**Cause.** A Query message counted as sharing its transaction only if it had several statements itself. The `COPY` therefore believed that it was alone, rolled the transaction back, and repeated only itself.

**Fix.** Both protocols now ask the transaction whether it has statements. `VACUUM`, `CREATE INDEX CONCURRENTLY` and procedures that commit read the same flag, so they are refused in that position too.

**Test.** `does_not_repeat_copy_that_shares_its_transaction`.
