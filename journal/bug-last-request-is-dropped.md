# A `COMMIT` or a confirmation just before a client closed was dropped

**Found by** an independent tester (a model) of reporting tools.

**Symptom.** A consumer that confirmed and closed got its last transaction again in 50 of 60 runs. All of 40 transactions whose last request was followed by a close were rolled back. PostgreSQL loses neither.

**Cause.** The gateway and the proxy ended a session as soon as they read the end of its input, although a request was queued or running.

**Fix.** They go on with the requests that have arrived, and discard the replies. That lasts until a second after the running request began, or for 5 s in a replication stream.

**Rejected.** Running every request to its end, as PostgreSQL does. A client that has timed out would keep its locks and its share of an overloaded owner.

**Cost.** A request of a client that has crashed can run for up to a second longer.

**Test.** `last_confirmation_is_dropped.py` and `last_commit_is_dropped.py` in `tests/known_issues`.
