# The feed sent increments after later statements

**Found by** an independent tester (a model) of connectors.

**Symptom.** `UPDATE ... SET balance = balance + 10; INSERT INTO events ...` arrived with the event first.

**Cause.** A shared increment was captured when it was applied, usually at the commit.

**Fix.** It reserves its position in the list of changes, and fills that in each time it is applied. A large transaction applies such increments before it spills the list.

**Test.** The comparisons with PostgreSQL in `tests/drivers/check_change_feed.py`.
