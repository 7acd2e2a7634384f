# Debezium's incremental snapshot skipped the rest of a table

**Found by** an independent tester (a model), with the real connector.

**Symptom.** Up to 11,263 of 20,000 rows were never delivered while the application updated one row. The connector logged a warning and went on streaming.

**Cause.** It reads a chunk and inserts a watermark in one transaction, and sets no isolation level. At the default level that is a writer whose read has changed, so it gets 40001, which the connector takes for the end of the table.

**Fix.** A session whose `application_name` begins with `Debezium ` defaults to `READ COMMITTED`. `SHOW` reports it, and any explicit value wins.

| Rejected | Why |
|---|---|
| Serialize a transaction that only inserts at its snapshot | A reader can see the later update and not the insert. That order is not serializable, and read-only transactions record no reads that could show it |
| `READ COMMITTED` for roles with `REPLICATION` | The owner has that attribute and often is the connector's user. An application's role with it would silently lose serializability |
| Document the setting | The rows stay lost for whoever has not read that |

**Test.** `only_the_sessions_of_debezium_default_to_read_committed`.
