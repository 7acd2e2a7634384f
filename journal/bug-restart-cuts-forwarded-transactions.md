# A planned restart cut forwarded transactions

**Found by** an independent tester (a model). Four of four clients with the URL from before a move lost their connections in the middle of a transaction, 10 s after SIGTERM.

**Cause.** The old cell's gateway only relays bytes, so it does not know where a transaction ends. The new cell's gateway exempted forwarded sessions from its own shutdown too.

**Fix.** The stopping gateway asks the other one to end the session as in a shutdown, and the exemption is gone. An earlier gateway ignores the request.

**Rejected.** Parsing the relayed stream would repeat the rules for pipelines, Flush and cleanups.

**Tests.** `a_forwarded_session_departs_between_two_transactions`, and `shutdown_interrupts_forwarded_transactions.py` in `tests/known_issues`.
