# Printed URLs did not authenticate the server

**Found by** an audit of the journal and the promises (a model).

**Cause.** `sslmode=require` accepts any certificate, and SCRAM had no channel binding, so a party on the path could relay a login.

**Fix.** Gateways offer SCRAM-SHA-256-PLUS, and printed URLs have `channel_binding=require`. The password then authenticates the certificate. On a router's shared port the client sees the router's certificate, so the router presents that same version of it to the gateway, with an ALPN protocol that says so. Without that protocol the gateway offers no binding, because libpq refuses the offer on a connection without TLS.

**Rejected.** `sslmode=verify-full` needs a file on each client, and tokio-postgres cannot parse it, so the printed URL would no longer work as it is. Asking every client for an optional certificate would make libpq present any that it has for another server; only peers that dial an internal name are asked.

**Not covered.** asyncpg ignores the parameter, and so does any other driver without channel binding. A certificate that is signed with Ed25519 or RSA-PSS gets no binding.

**Test.** `requires_tls_and_secret` and `router_serves_clients_with_and_without_tls_if_plaintext_is_allowed` in `crates/celldb/tests/operations/security.rs`, and `rejects_other_certificate_and_removed_offer` in `celldb-gateway`.
