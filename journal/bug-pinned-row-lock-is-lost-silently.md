# A pinned transaction committed after it had lost a row lock

**Found by** the independent tester of histories (a model).

**Symptom.** Soon after a takeover, a transaction without writes lost its tables to a waiting writer, during a query that
then failed with an error of its own. After `ROLLBACK TO SAVEPOINT`, its `COMMIT` succeeded, although that writer had
changed a row that it had locked.

**Cause.** Only a successful statement and a commit with writes checked for the loss.

**Fix.** Every commit checks it.

**Test.** `pinned_transaction_without_writes_cannot_commit_after_it_has_lost_its_rows`.
