# A cut-off gateway accepted a revoked password

**Found by** an audit of the journal and the promises (a model).

**Cause.** Only the gateway checked passwords, against its own copy of the cell map. One that had lost the log nodes, but still reached the owner, kept serving the old password.

**Fix.** The owner checks each attachment against its map too, and ends revoked sessions when a map arrives. It cannot serve without log nodes. A password that its map does not know yet is accepted, since the gateway may be ahead.

**Rejected.** Refusing logins while the gateway's map is old would make every login depend on the log nodes that serve the map.

**Test.** `gateway_without_log_nodes_serves_no_replaced_or_revoked_password` in `crates/celldb/tests/operations/credentials.rs`.
