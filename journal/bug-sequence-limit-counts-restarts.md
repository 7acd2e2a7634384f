# Restarts counted toward the limit on sequences

**Found by** an independent tester (a model).

**Symptom.** `TRUNCATE ... RESTART IDENTITY` of 510 tables got 54000, although the limit is 1,000 sequences.

**Cause.** A restart allocates a second position, so that a rollback can return to the first. Both were in the
logged header, whose size is what the limit protects.

**Fix.** The position of a new or restarted sequence stays in memory until its transaction commits. No other
session sees it, and a takeover ends that transaction. `CREATE SEQUENCE` counts the catalog, so one
transaction can also drop and create all sequences.

**Test.** `restarts_and_replaces_all_sequences_in_one_transaction`.
