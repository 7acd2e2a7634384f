# Printed URLs did not authenticate the server

**Found by** an audit of the journal and the promises (a model).

**Cause.** `sslmode=require` accepts any certificate, and SCRAM had no channel binding, so a party on the path could relay a login.

**Fix.** Gateways offer SCRAM-SHA-256-PLUS, and printed URLs have `channel_binding=require`. The password then authenticates the certificate. On a router's shared port the client sees the router's certificate, so the router presents that same version of it to the gateway, with an ALPN protocol that says so. Without that protocol the gateway offers no binding, because libpq refuses the offer on a connection without TLS.

**Rejected.** `sslmode=verify-full` needs a file on each client, and tokio-postgres cannot parse it, so the printed URL would no longer work as it is. Asking every client for an optional certificate would make libpq present any that it has for another server; only peers that dial an internal name are asked.

**Not covered.** asyncpg ignores the parameter, and so does any other driver without channel binding. A certificate that is signed with Ed25519 or RSA-PSS gets no binding.

**Regression.** The independent tester of the operator's tools (a model) found that with such certificates the printed URL, `db export`, `db connections` and a restore under another name failed with `server did not use channel binding`. A URL now has `channel_binding=require` only if the certificate of every gateway and router permits binding. For one that is not on the machine, control's and the first of `ca.crt` decide, so a gateway that alone has such a certificate needs a copy of it there. The commands verify the certificate, and only prefer binding. Offering binding for these algorithms was rejected, because RFC 5929 defines no hash for Ed25519. `printed_url_and_commands_work_with_certificates_without_channel_binding` in the `operations` suite shows it.

**Test.** `requires_tls_and_secret` and `router_serves_clients_with_and_without_tls_if_plaintext_is_allowed` in `crates/celldb/tests/operations/security.rs`, and `rejects_other_certificate_and_removed_offer` in `celldb-gateway`.
