# A cutover let some writes of the source continue

**Found by** an independent tester of connectors (a model); the replica role was a documented caveat.

**Symptom.** After `db import --follow --cutover`, 382 of 493 acknowledged payments to a partitioned table were only in the source. Sessions with `session_replication_role = replica` and new tables bypassed the block too.

**Cause.** The block was an ordinary statement trigger on each leaf table. PostgreSQL fires only the statement triggers of the table that a statement names, and no ordinary trigger in the replica role.

**Fix.** `write_block.sql` puts an `ENABLE ALWAYS` trigger on every table and partitioned table, and exempts only the workers of subscriptions. Event triggers refuse new and rewritten tables. The cutover then waits for open transactions that have created an object.

**Rejected.** Row triggers on the leaves would also stop a subscription that follows the copy. Waiting for every transaction with an id would fail the cutover beside any long report that fills a temporary table.

**Test.** `check_cutover_blocks_every_write` and `check_open_table_creation_prevents_cutover` in `tests/migration/check_live_import.py`.

## DDL and sequences

Another independent tester (a model) stored rows in a table of `CREATE SCHEMA ... CREATE TABLE`, whose tag the event trigger did not list. The triggers now refuse every command that touches a permanent object, and exempt only subscriptions and the import's own session.

The source also still answered `nextval`, with values that the copy hands out again.

| Option | Verdict |
|---|---|
| Revoke the privilege | Owners and superusers ignore that |
| `default_transaction_read_only` | Open sessions ignore it, and it stops a subscription |
| Move the source's values far ahead | A failed cutover leaves a gap, which can overflow an `int` column |
| Lower `MAXVALUE` | It must stay above `MINVALUE` and `START` |
| An increment beyond the range, without `CYCLE` | Chosen. It keeps the value, and discards the caches of other sessions |

`DROP SCHEMA` must remain the whole undo, so an event trigger restores the increments before it. Without event triggers the sequences are therefore only listed. The undo does not mark a sequence as unused again, because an operator may have set it to the copy's value meanwhile.

`check_cutover_blocks_every_write` shows both.
