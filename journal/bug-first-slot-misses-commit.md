# The transaction that created the first slot committed a row that the slot lacked

**Found by** an independent tester (a model) of connectors.

**Symptom.** A transaction rolled DDL back to a savepoint, created the database's first slot and inserted a row. The slot never sent that row.

**Cause.** The rollback left a draft without writes. The slot's tree was committed under the maintenance lock that this draft held, and the transaction's commit then used the draft's older list of trees.

**Fix.** A session that holds the maintenance lock cannot create a slot, and gets 25001 as in PostgreSQL. Independently, a commit fails if the trees have changed since its draft was opened.

**Test.** `check_first_slot` in `tests/drivers/check_change_feed.py`.
