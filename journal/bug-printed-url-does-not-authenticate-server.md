# Printed URLs did not authenticate the server

**Found by** an audit of the journal and the promises (a model).

**Cause.** `sslmode=require` accepts any certificate, so a party on the path could relay a login.

**First fix, replaced.** Printed URLs had `channel_binding=require`, which needs no file on the client. It failed open twice: asyncpg ignores the parameter, and the URL had to omit it for certificates that are signed with Ed25519 or RSA-PSS.

Gateways still offer SCRAM-SHA-256-PLUS. On a router's shared port the client sees the router's certificate, so the router presents that same version of it to the gateway, with an ALPN protocol that says so. Without that protocol the gateway offers no binding, because libpq refuses the offer on a connection without TLS. Asking every client for an optional certificate would make libpq present any that it has for another server; only peers that dial an internal name are asked.

**Fix.** Printed URLs have `sslmode=verify-full` and `sslrootcert`. Every driver either verifies the server or fails. The server cannot know the path on a client, so it is a setting, whose default works on control's machine.

**Cost.** Each client needs `ca.crt`. tokio-postgres 0.7 parses neither parameter, so its programs must move them into a connector.

**Rejected.** `verify-full` without a path uses another default in each driver. Refusing a forwarded `channel_binding` would reveal asyncpg's unsafe URLs, but stops no impostor, and would end the service of those clients at an upgrade.

**Tests.** `tests/drivers/check_tls.py` runs six drivers against a gateway, both ports of a router, and mock servers with another authority or host. `security.rs` in the `operations` suite and `rejects_other_certificate_and_removed_offer` in `celldb-gateway` test channel binding.
