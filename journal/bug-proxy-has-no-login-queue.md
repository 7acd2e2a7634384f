# A burst of logins stalled the proxy

**Found** [on separate machines](reconnect-storms.md#a-zone-loss-at-peak-on-separate-machines), where a pool grew by 700 connections at once and 88,491 requests failed.

**Cause.** The relay threads began a TLS handshake for every client at once, and finished it even if the client had timed out.

**Fix.** The proxy uses the gateways' login queue, and computes the handshakes of logins on its thread. A login ends when its client leaves. Resumptions stay on the relay threads, because requests wait for them.

**Test.** `login_ends_when_its_client_leaves` in `celldb-proxy`. The burst was not repeated on separate machines.
