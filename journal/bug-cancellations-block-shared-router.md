# Cancel requests for a frozen cell blocked other cells' logins

**Found by** an independent tester (a model). After 1,500 sessions of a frozen cell had each sent a cancel request, logins to another cell timed out for 5 s.

**Cause.** A request waited for one of its cell's 64 permits while it held one of the 1,024 that all clients of the shared port need.

**Fix.** No method of `CellProxy` waits any more, so the shared thread cannot wait for a cell. A cancel request takes one of its cell's connections. If none is left, it waits on the cell's thread, in a bounded queue. The login now takes under 0.1 s.

**Rejected.** A timeout for a relayed request: its client would go on, and the request could then cancel a later statement.

**What cells still share.** A reading of the router found no other wait for a cell. The permits for delayed refusals are shared, but without one a refusal is only sent sooner. The shared port's TLS handshakes precede the database's name, and so cannot be divided. `docs/router.md` says so.

**Test.** `tests/known_issues/fleet/cancel_requests_block_shared_router.py`.
