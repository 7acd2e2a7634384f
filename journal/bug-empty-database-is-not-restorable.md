# A database whose first transaction was rolled back could not be restored

**Found by** the independent tester of backups (a model).

**Symptom.** The restore failed with "the database is the unfinished copy of a restore".

**Cause.** Such a database has header pages of zeros, which was also the sign of an unfinished copy in archive format 1.

**Fix.** The check applies only to a base from format 1.

**Test.** `restore::restores_database_whose_first_transaction_was_rolled_back`, in `crates/celldb/tests/operations`.
