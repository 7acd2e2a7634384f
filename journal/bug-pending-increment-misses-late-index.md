# A pending increment escaped a concurrently built index

**Found by** an independent tester (a model).

**Symptom.** A valid unique index got a duplicate. After DDL in a rolled-back savepoint, the commit got XX000 instead.

**Cause.** A later write adopted the new index and marked it as checked while the increment was still pending. In the second case, the rolled-back DDL still counted as the table's newest definition.

**Fix.** A write whose schema lacks an adopted index marks that index as unchecked. A transaction's own definition counts only while its draft has the table.

**Test.** `pending_increment_is_checked_against_an_index_that_a_later_increment_has_adopted` and `pending_increment_reaches_a_late_index_after_its_own_ddl_is_rolled_back`.
