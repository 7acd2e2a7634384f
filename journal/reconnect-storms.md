# Logins in a reconnect storm

## Problem

An independent tester (a model) held 27,000 idle TLS connections, and restarted the cell without one zone. After 40 s only 6,494 and 9,129 were back, and a payment took 42 s. Both gateways used 90% of a core for about 200 logins a second: all handshakes ran interleaved on the serving event loop, so nearly each one outlasted the client's 2 s timeout after its CPU time was spent. The keys were on P-384, the certificate library's default, at 1.7 ms per login against 0.75 ms with P-256.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| A semaphore around the handshake | Its queue is first in, first out. Under overload the head is always about to time out. Silent clients also hold permits for the whole handshake timeout. |
| Last in, first out | A client that one newcomer overtakes can stay buried under another tenant's reconnect loop. |
| Queue after the ClientHello | Every attempt that times out then costs both sides a key share and a round trip. |
| Move whole logins to another thread | The TLS stream cannot change its runtime, and SCRAM needs the gateway's tables. |
| **Queue before the first reply, fresh clients first; handshakes on a thread of lower priority** | |

The handshake's future runs on the login thread while its socket stays registered with the event loop, which needs no change to the login's code. A slot expires after 5 ms, so slow clients cannot block the queue, and what bounds the work is the number of logins that start per turn of each thread.

## What failed

- With 39,000 clients and 20,000 descriptors per process, one client logged in within 40 s. Waiting sockets could take every descriptor, and a gateway needs some to fetch its map, so clients now leave a reserve. That was a real fault, with its own test, but the run still failed afterwards, on a machine with eight runnable threads per core.
- The first version had 64 slots of 25 ms. A starved login thread then needs over half a second per turn, and a login takes several turns.
- The check for dead clients read `TCP_INFO` of all sockets in one turn of the event loop, once a second. It now yields after 256.

## Results

Release build, eight cores that other work also used, one run each, with 64 slots:

| 27,000 connections | Before | After |
|---|---|---|
| Cold start without a zone, of which 6 s pass before the cell serves | 9,129 or fewer back after 40 s | All after 13 s |
| Loss of a zone: all back after | 15 and 20 s | 4 s |
| Its longest payment at a surviving gateway | 4.8 s | 0.12 s |

In the zone loss, a login cost a gateway 390 µs and a compute node about 200 µs, which the capacity check uses.

With 16 slots and 12 quiet cores, 39,000 connections were back 2-3 s after a zone's loss and 15-17 s after a cold start, in three runs. The client's range of source ports was widened for that. The demo's own storm client first started all its 15,000 logins on two threads, and missed its 30 s in three of three runs; it now has 2,000 in flight.

## A zone loss at peak, on separate machines

The dark gateways of one cold cell had 4,600 TLS connections. In the [first run](time-breakdown.md) 1,480 of them never came back, and 103,509 requests failed.

The gateways' counters showed a cycle of 3 s. All 1,480 arrived at one gateway at once, which logged in about 450 within the clients' connect timeout of 1 s. The load generator moves a whole pool when one of its connections times out, so those left again. The same happened at the next gateway, and then they waited for the dark one. The generator was left as it is, since an application's pool can behave like that too.

A profile of the login thread was three quarters P-384, although every key is on P-256. It was the key exchange.

| Change | Timeouts | Failed requests | Gateway CPU per request with the zone dark, µs |
|---|---|---|---|
| None | 57,972 | 103,509 | 107 |
| X25519 first in the list of groups; a client counts as stale after 0.5 s instead of 1 s | 26,307 | 29,385 | 102 |
| Servers omit P-384 too | 4,611, one per connection | 0 | 73 |

Each row is one run. The first change assumed that a server takes the client's first group. This version of rustls ranks the groups itself, with P-384 above X25519 and P-256, which `openssl s_client -groups` showed at once. A client whose first key share is on P-384 now needs a second round trip, and one that supports no other group is refused; TLS 1.3 requires P-256 of every client.

The same collapse occurred without a fault, through `celldb proxy`, when one tenant's pool grew by 700 connections at once: 88,491 requests failed. The proxy [now has](bug-proxy-has-no-login-queue.md) the same login queue.
