# A client that sent a slow pipeline counted as idle

**Found by** the independent tester of clients (a model).

**Symptom.** `idle_in_transaction_session_timeout` ended an `executemany` that was sending continuously.

**Cause.** The gateway buffers up to 8 MiB of a pipeline, while the owner's idle timer runs.

**Fix.** The gateway sends `RestartIdleTimer` when it has read an incomplete request, at most every 100 ms. A client that
stops in the middle of a request still times out.

**Tests.** `check_slow_pipeline` in `tests/drivers/psycopg_client.py`, and `a_partial_request_restarts_the_idle_timer`.
