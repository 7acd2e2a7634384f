# After a drain, the slot of an open stream was inactive

**Found by** an independent tester (a model) of clients.

**Symptom.** A job that drops inactive slots dropped that of a consumer with a backlog, which got 3,990 of 30,000 rows.

**Cause.** Only the owner knew who held a slot. A gateway that cannot write to its consumer sends the next owner no poll.

**Fix.** Gateways report the command of each detached stream, in format version 8. The owner asks them before it lists or grants a slot that has no holder.

**Rejected.** Attaching each stream at once would leave a window between the takeover and that request.

**Cost.** One round trip to the gateways for each slot function.

**Test.** `check_open_stream` in `tests/drivers/check_change_feed.py`.
