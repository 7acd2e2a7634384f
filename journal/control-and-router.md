# Control and the router

## Control stores nothing

Control may be in the zone that is lost. If it had a database of its own, that would need replication too. It reads the cell maps instead, so it can start anywhere.

Two things usually need state:

- **Passwords.** `celldb dev` must print the same URL after a restart, and a `db create` whose reply is lost must not leave an unreachable database. Storing passwords in the cell map would put them on every gateway. A password is instead an HMAC of the verifier's salt under the control secret. The price is that this secret is as sensitive as all passwords together.
- **Unique names across cells.** Control checks its copies of all maps. A cell that is down does not block creations elsewhere, unless it has been down since control started. One gap remains: if a creation times out, commits later, and the user has meanwhile created the same name in another cell, two cells have the name, and routers pick the first.

## A database is usable when `db create` returns

Gateways poll the map every 50 ms. Asking the log nodes on every unknown name would let any client put load on the map. Control instead tells each gateway, compute node and router which version to fetch, and waits for them. With a dark zone, each command waits 2 s for the nodes that do not answer.

4,000 creations in one command took 0.64 s on a shared 32-core machine, with 1,000 names per map change.

## How the router finds a dark gateway

A frozen process still acknowledges TCP segments, so kernel timeouts do not find it. The first design probed the client port with an `SSLRequest`. It was dropped before it ran: a reconnect storm fills that port's accept queue, the probe times out, and the router would close the healthy connections of a live gateway and feed the storm. The probe now requests `/health` on the node port, which has its own thread and queue.

## Metrics on the node port

A separate metrics port would add a setting to every node. The listener already reads a preamble, so it recognizes `GET` by the first byte. The price is an unauthenticated HTTP parser on that port.
