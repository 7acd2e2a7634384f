# With TLS, a move with many connections paused for seconds and ended sessions

**Found by** an independent tester (a model), with 1,900 connections on each of three gateways.

**Cause.** All sessions began their mutual TLS handshakes at once, on the event loops of both gateways. They advanced together, exceeded the 1 s of an offer, and began again. The new owner meanwhile waited for the few that had locks.

**Fix.** The offers to a cell have three sets of permits: 64 for migrating sessions, 64 for sessions with a request, and 4 for idle ones. An idle session changes to the second set when its client sends something. Separate sets need no priority queue, and none can starve.

| 5,700 connections on 8 cores, one run each | Pause | Lost sessions | Another database's longest payment |
|---|---|---|---|
| Before, 57 with a lock | 38.6 s | 4,845 | 10.8 s |
| After, 57 with a lock | 0.06 s | 0 | 0.01 s |
| After, 1,425 with a temporary table | 1.1 s | 0 | 0.12 s |
| After, all with a lock | 2.6 s | 0 | 0.22 s |

**Left.** Each migrating session still needs a handshake within 5 s. One stream for all sessions would remove that, but needs flow control per session.

**Test.** `tests/known_issues/fleet/tls_handover_stalls_moved_database.py`.
