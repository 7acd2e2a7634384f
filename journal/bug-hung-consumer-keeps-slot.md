# A hung consumer kept its slot

**Found by** an independent tester (a model).

**Symptom.** A consumer stopped answering with its connection open. Its replacement got 55006 for as long as the tester waited.

**Cause.** Nothing timed a stream's silence.

**Fix.** The gateway asks for a reply after 30 s of silence, and closes the connection 30 s later. A write to the consumer fails after 60 s without input or progress. A consumer that reads slowly counts as alive, because the request may be behind megabytes.

| Option | Verdict |
|---|---|
| The owner times the stream | Rejected. It gets no request while the gateway waits in a write, and a new owner has never seen the stream |
| The owner asks, and the gateway times | Rejected. An owner of the previous release does not ask an idle consumer, and a subscription replies only when asked |
| A replacement evicts a silent stream | Rejected. The slot would still count as active, and could not be dropped |

**Cost.** A consumer that blocks for a minute is now disconnected, as by PostgreSQL. `celldb.consumer_timeout_ms` takes the place of `wal_sender_timeout`.

**Test.** `check_end_of_stream` in `tests/drivers/check_change_feed.py`, and `fails_only_after_an_unanswered_request`.
