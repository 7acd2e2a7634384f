# A planned gateway restart fails a proxied `pg_cancel_backend`

**Found by** an independent tester of clients' histories (a model). 84ff84c6 has the bug too.

**Symptom.** Six clients of the proxy called `pg_cancel_backend` in a loop, and got 40001 eight times in six planned restarts. Other statements got no error.

**Cause.** A stopping gateway closes a proxied connection without running its next request. The proxy resumes with that request as a retry. Only the former gateway would know whether it has sent a signal, so the new one assumes that it has, and the owner does not send it again. By reading, that also holds for `pg_terminate_backend` and for changes of slots.

**Open.** No fix was tried. That assumption keeps a signal from being sent twice after a crash. A stopping gateway would have to tell the proxy that it has not begun the request.

**Test.** `gateway_restart_fails_signal.py`, which is expected to fail.
