# How soon a client leaves a dark gateway

## Problem

A third of all clients use the dark zone's gateways. They waited 3 s for their own timeout, and then arrived together with 3 s of backlog, which [caused the longest payments](takeover.md) of the other clients too. The printed URL had no such timeout at all, so its users waited for 15 minutes.

## What a timeout of one second breaks

| Timeout | What else it ends | Why |
|---|---|---|
| On the response (`socketTimeout`, `query_timeout`) | Every longer statement, lock wait and cold takeover | It cannot tell a busy database from a dead gateway. Under overload each expiry adds a login. |
| `tcp_user_timeout` | A `COPY` or a pipeline that waits for a second | Linux also applies it to a closed receive window, although the peer answers each probe. The 3 s that were documented had the same flaw. |
| `tcp_user_timeout` with `keepalives_idle=1` | A silent connection, when one packet is lost | The kernel sends a probe after 1 s and gives up at 2 s. A second probe needs a timeout above 2 s. |

Leaving TCP keepalive out is no solution: a request that the gateway's kernel has acknowledged would wait for two hours.

## Choice

The gateway removes the first two, and the third during a request.

- **Keepalive messages.** While a request waits, the gateway repeats a `ParameterStatus`. Silence then means a dead gateway, whatever the statement. A `NoticeResponse` would reach logs and terminals. The default of 1.2 s is early enough to make up for a lost probe, and ordinary requests never see one. Drivers with a read timeout ask for 200 ms. That request is not in the printed URL, because an `options` parameter there would override `PGOPTIONS`.
- **Reading ahead.** While its input is full, a connection still reads 128 KiB per 100 ms into a queue, which is charged to its database. Reading all that fits at once would close the window again a moment later. Through a router the upload still failed, because the router's send buffer absorbed these small reads. Routers and forwarding gateways now limit their unsent bytes.

Both use the gateway's existing tick, so a request sets no timer.

One second is the lowest value of JDBC, and leaves the read-ahead time to reopen a window. The guess was that `tcp_user_timeout=1000` ends a connection after 1 s. It took 1.4 s, probably because the kernel counts from its first retransmission timeout. [clients.md](../docs/clients.md#timeouts-for-a-dark-zone) has each driver's times.

## What remains

- An idle connection ended if one probe, or its answer, was lost. The printed URL [now has 5 s](bug-packet-loss-ends-idle-sessions.md).
- libpq and tokio-postgres start each connection at the first host, and so wait a second time. `connect_timeout=1` would not help libpq, whose `tcp_user_timeout` already ends the handshake after 1 s, and it would fail logins that wait for a takeover.
- TCP cannot detect a frozen process, so [a watchdog ends it](bug-frozen-gateway-hangs-clients.md).
