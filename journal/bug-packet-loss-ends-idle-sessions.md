# 1% packet loss ended 40% of idle sessions in 30 s

**Found by** the independent tester of histories (a model).

**Cause.** With `tcp_user_timeout=1000` and a probe each second, the client's kernel gave up after one lost probe or answer.

**Fix.** The printed URL has `tcp_user_timeout=5000`, which needs four losses in a row. At 1% in each direction that is, by calculation, once in 70 days for a session that is always idle. The original script lost 0 of 100 sessions. The gateway had a similar flaw: it counted five samples with a retransmission as a dead client, even if each was of another segment. It now starts again when more bytes have been acknowledged.

**Failed attempt.** Starting again at any acknowledgement kept a client that could send but not receive, because its retransmissions carry one. `unreachable_client_loses_its_locks` showed that.

**Cost.** libpq leaves an unreachable gateway after 7.7 s instead of 2.5 s, tokio-postgres after 6.7 s instead of 2.4 s, and asyncpg after 5.7 s instead of 1.4 s. `celldb demo` follows the URL. A holder of an advisory lock learns 4 s later that its gateway is dark.

**Test.** `check_idle_connections` in `tests/drivers/check_timeouts.py`.
