# A request that its client had abandoned committed when a paused gateway resumed

**Found by** an independent tester (a model), in the unreleased fix for [a dropped last request](bug-last-request-is-dropped.md).

**Symptom.** A client sent a payment to a paused gateway, timed out and closed. It found no payment through another gateway, and paid again. When the gateway resumed, 5 of 5 accounts were debited twice. Before that fix, none was. In that second the proxy also ignored a CancelRequest.

**Cause.** A closed client's request ran for a second, counted from when the gateway or the proxy read it. After a pause, every stale request got a new second.

**Fix.** An SQL session ends as soon as the end of its input is read, as in the last release. Only a replication stream's input still runs, and only while the session streams: a confirmation is true however late it applies.

| Rejected | Reason |
|---|---|
| Count from the arrival (`tcpi_last_data_recv`), or give no time after a stall of the event loop | Neither sees a stall in a router or the network, which delivers the request and the close together |
| Run the request if a Terminate follows it | libpq also sends Terminate when a program closes after a timeout |

**Cost.** A `COMMIT` just before a close is dropped again. It is never acknowledged.

**Open.** The gateway passes a request on before it reads the close behind it, so a short request can still commit before the owner learns of the close. No server can rule that out, since the close may be delayed alone. `docs/clients.md` says so.

**Test.** `platform/abandoned_request_commits_late.py` in `tests/known_issues`.
