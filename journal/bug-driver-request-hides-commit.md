# psycopg raised 57P03 for a call that had committed

**Found by** the independent check in CI, once, while zones were partitioned repeatedly.

**Symptom.** One Query message with `ROLLBACK TO` and `COMMIT` raised "this gateway is cut off", and its write was stored.

**Cause**, from reading both programs; the traffic was not captured. The gateway sends 57P03 only if it has dispatched no
unanswered request, and 08007 otherwise. After the tag `ROLLBACK`, psycopg sends `DEALLOCATE ALL` as a second request inside the same
`execute`. That request was dropped or still queued, and the call raised the error that ended the session.

**Change.** The check's client counts the transaction as committed if its cursor has the results, so the checker then
requires the write. A 57P03 without results still requires its absence.

**Open.** An application sees only the error. No fix in the server was tried: it had already sent the result of `COMMIT`.
