# The times at which a cell was paused were refused by `--time`

**Found by** a model, which reproduced an earlier lead.

**Symptom.** All nodes of a cell got `SIGSTOP` for 12 s under load. Restores to times more than the tolerance into the pause were refused. With one log node down, backups also resumed only 18 s after the pause, because the writers waited for its samples.

**Cause.** A paused node takes no samples. The [downtime of a stopped cell](bug-stopped-cell-refuses-times.md) is determined only when a process starts.

**Fix.** A log node reads the monotonic clock at each tick and before it handles a message. After a gap of 2 s it notes the ends of its voting replicas, before it handles anything. Those logs hold only records that were received before the gap, and every record that the node had acknowledged by its end. The node reports that as its downtime, so the rules for a stopped cell apply unchanged. It omits a pause from another generation of the group, whose other members may have formed a quorum.

The whole cell, four log nodes or six were then paused under load, also one after another and with a log node down. All 150 restores to times around those pauses succeeded, and matched the clients' records of what they had sent and had been acknowledged.

**Cost.** One reading of the clock per message. No format or message changes.

**Limits.** A node reports one downtime: its last stop if the archive lacks it, and otherwise its longest pause. A restart loses the pauses. If a zone and one more log node die during the pause, its times can be refused, and backups resume only after the documented wait for samples. A shorter wait would lose times permanently that a late member can still date.

**Not a bug.** `SampleClient::send_times` has no timeout, but nothing waits on it for more than 200 ms at a time. By reading, the transport follows each request with a reply or a `Disconnected` event, and either clears the entry. A timeout would let a late reply answer the next request.

**Test.** `restore::takeover::restores_time_at_which_cell_was_paused` in the `operations` suite.
