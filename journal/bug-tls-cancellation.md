# A cancellation over TLS reported a failure

**Found by** the independent tester of clients (a model).

**Symptom.** With libpq 17, `cancel_safe()` failed with "unexpected eof", although the statement was cancelled.

**Cause.** Gateways and the router's shared port dropped the socket without a TLS `close_notify`.

**Fix.** Both shut the stream down first.

**Test.** `ends_tls_cleanly_after_cancel_request`, in the `operations` suite.
