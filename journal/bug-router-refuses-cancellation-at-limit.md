# A full router refused cancellations

**Found by** a review of the router (a model).

**Cause.** A CancelRequest needed one of its cell's connections, which the sessions to be cancelled had used up. On the cell's own port it waited in the kernel's backlog.

**Fix.** Each cell has spare connections on both ports. A full cell's own port now reads the first packet, ending TLS if necessary, relays a CancelRequest and refuses anything else. Cancellations also bypass the limit on new connections.

**Cost.** A login on a full cell's own port gets 53300 instead of waiting. If it waited, it would keep a spare connection from the cancellations behind it.

**Test.** `cancels_through_router_whose_connections_are_used_up` in `crates/celldb/tests/operations/clients.rs`.
