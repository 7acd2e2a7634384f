# After `DROP NOT NULL`, Debezium delivered NULL as 0

**Found by** an independent tester (a model) of reporting tools.

**Symptom.** An open stream got no `Relation` message after DDL that left the message equal. Debezium reads the rest of a definition from the catalog only then, so it replaced NULL by the type's zero.

**Cause.** The decoder compared only the bytes of the message.

**Fix.** It keeps the newest catalog, and describes a table again once its definition there has changed. That is the state which the consumer reads.

**Rejected.** A version in `PublishedTable` needs a new stored format, and would not cover changes that are already in the feed.

**Test.** `check_open_stream` in `tests/drivers/check_change_feed.py`.
