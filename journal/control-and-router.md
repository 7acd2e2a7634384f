# Control and the router

## Control stores nothing

Control may be in the zone that is lost. If it had a database of its own, that would need replication too. It reads the cell maps instead, so it can start anywhere.

Two things usually need state:

- **Passwords.** `celldb dev` must print the same URL after a restart, and a `db create` whose reply is lost must not leave an unreachable database. Storing passwords in the cell map would put them on every gateway. A password is instead an HMAC of the verifier's salt under the control secret. The price is that this secret is as sensitive as all passwords together.
- **Unique names across cells.** Control checks its copies of all maps. A cell that is down does not block creations elsewhere, unless it has been down since control started.

## A creation that times out

A creation that timed out could commit later, after the user had repeated it in another cell. Two cells then had the name.

| Option | Result |
|---|---|
| Reserve the name in control until the cell answers again | Not enough. The request may still sit in the socket buffer of a paused log node, and a restart of control forgets the reservation. |
| Choose the cell by a hash of the name | Gives up `--cell` and placement by room. |
| Make each creation conditional on the map's version | Concurrent creations would reject each other. |
| A term in the map, which every creation names | Chosen. |

After any error, control keeps the names reserved, raises that cell's term, and reads the map. The creation is then either in the map or can never be. Other names and other cells are not blocked.

## Two control processes

An operator who moves control to another machine may leave the old process running. Each creation named whatever term its cell had, so both processes could give one name to two cells.

| Option, judged by reasoning | Result |
|---|---|
| A lock in one cell | That cell's outage would stop creations everywhere. |
| Each process remembers the term that it raised in each cell | Two that start together can each end with one cell, and both believe that they have all. |
| One claim for all cells, in the high bits of the term | Chosen. It needs no new field in the map. |

A process creates only while every map that it has shows its claim. If it finds another, it makes a higher one, so no process is locked out by one that has since died. Two that get requests at once fence each other off, and some requests fail.

## A database is usable when `db create` returns

Gateways poll the map every 50 ms. Asking the log nodes on every unknown name would let any client put load on the map. Control instead tells each gateway, compute node and router which version to fetch, and waits for them. With a dark zone, each command waits 2 s for the nodes that do not answer.

With one command per database, 64 at a time reached 184-201 creations/s. Each request had its own map change, after which every node fetches and decodes the whole map and each router rewrites its table. Password hashing also ran under one lock. Concurrent requests for a cell now share a change, and a single password takes no lock: 619-725/s (three alternating runs of `scripts/measure_density.py` on a reserved 32-core machine; the two changes were not measured apart).

One command at a time stays at 30-32/s. Keeping the connection to the map's owner, which saves a redirect of 10 ms unless the first log node is the owner, made no difference. Starting the process alone takes 3 ms, so this way cannot reach 500/s.

4,000 creations in one command took 0.64 s on a shared 32-core machine, with 1,000 names per map change.

## How the router finds a dark gateway

A frozen process still acknowledges TCP segments, so kernel timeouts do not find it. The first design probed the client port with an `SSLRequest`. It was dropped before it ran: a reconnect storm fills that port's accept queue, the probe times out, and the router would close the healthy connections of a live gateway and feed the storm. The probe now requests `/health` on the node port, which has its own thread and queue.

## What the cells shared in the router

One run had shown another cell's p99 at 1.11x through the router during a reconnect storm, against 1.06x directly. Listeners, relay threads, queues and descriptors were already separate. Three things were not:

- **CPUs.** The measurement pinned the relay threads, but the main thread, which accepts the storm, could run on any of their CPUs. An operator had no setting for either. `cell_cpus` now covers both.
- **The main thread's time.** Nothing slowed a client that reconnects at once. Each cell's thread now paces its clients, and refusals are delayed.
- **Descriptors below a limit of 4,096.** The reserve shrank with the limit, but the 1,024 pending clients did not.

48 clients that send a startup packet, read the first reply and reconnect; a debug build on a busy machine, one run each:

| Name | Before: connections/s | Main thread | After: connections/s | Main thread |
|---|---|---|---|---|
| A database | 7,011 | 32% of a core | 1,801 | 8% |
| Unknown | 14,353 | 69% | 454 | 6% |

## Metrics on the node port

A separate metrics port would add a setting to every node. The listener already reads a preamble, so it recognizes `GET` by the first byte. The price is an unauthenticated HTTP parser on that port.
