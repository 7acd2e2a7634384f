# A `COMMIT` or a confirmation just before a client closed was dropped

**Found by** an independent tester (a model) of reporting tools.

**Symptom.** A consumer that confirmed and closed got its last transaction again in 50 of 60 runs. All of 40 transactions whose last request was followed by a close were rolled back. PostgreSQL loses neither.

**Cause.** The gateway and the proxy ended a session as soon as they read the end of its input, although a request was queued or running.

**Fix.** They go on with the input of a replication stream for up to 5 s, and discard the replies.

**Open.** The `COMMIT` is still dropped. Running SQL requests for a second after they began [caused a double debit](bug-abandoned-request-commits-late.md), and was undone.

At a gateway, a request that is followed by a close at once has the same bytes and the same timing as one that a stalled path delivers together with a much later close. So any time that the first gets, the second gets too. A second attempt was to bound the request's age by the session's previous reply, and to run it only within 100 ms of that. It was not built: after a network stall, TCP delivers the first segment of a stale pipeline a round trip before the rest, so that reply proves nothing, and a `COMMIT` after any pause would still be dropped.

That argument is now a test. A relay holds a client's last request and its close for 5 s, while another session finds no payment and pays. The server then gets the same bytes, at the same intervals, as from a client that has just sent `COMMIT` and closed. It must run both requests or neither. PostgreSQL 15 runs both, and debited 5 of 5 accounts twice. celldb runs neither, and loses only a commit that it has never acknowledged. `abandoned_request_commits_late.py` has the relay's case, so a fix that only detects a pause of the gateway fails it.

**Rejected.** Running every request to its end, as PostgreSQL does. A client that has timed out would keep its locks and its share of an overloaded owner.

**Test.** `last_confirmation_is_dropped.py` in `tests/known_issues`. `last_commit_is_dropped.py` is an expected failure.
