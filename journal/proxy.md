# A proxy that resumes sessions

## Problem

A takeover needs about 0.3 s, but the third of all clients that used the dark zone's gateways waited 5 to 8 s for their own timeouts. They then did not know the outcome of a commit in flight, and their backlog delayed the others again. [No URL](url-timeouts.md) gets near 0.5 s: TCP's keepalive counts whole seconds, and cannot see a frozen process at all.

## Where the session survives

These were weighed on paper, and the last was built.

| Option | Why not |
|---|---|
| The proxy only closes connections early, as the router does | The outcome of a commit stays unknown, and every client logs in again at the worst moment. |
| The proxy replays `SET` and Parse messages | It must parse SQL, misses `set_config` and `currval`, and needs the password. |
| Gateways copy each session to a peer | One more message per request, between zones, for all clients. |
| The proxy is a gateway | It would hold the cell's secret. |
| The gateway passes each reply's progress on, and the proxy applies it as the gateway does | Chosen. It adds about 20 bytes to a reply, and a resumption is the import that a move already has. |

One connection per session was kept. A single multiplexed connection per gateway would save a TLS handshake per resumption and many system calls, but one lost packet would stall every session, and a move relays whole connections. To keep the handshakes off the critical path, only sessions with a request resume at once.

## Fencing the old gateway

A frozen gateway may hold a request that it has never sent. When it wakes, that is a *first* attempt, which looks for no receipt, possibly after the session has ended and the owner has changed.

| Option | Result |
|---|---|
| Close the old gateway's link | An untrusted client could abort every other client's transactions on that gateway. |
| A tombstone on the owner | It needs an expiry, and is lost in a takeover. |
| Every attachment looks for a later receipt | A retry that fails, or updates no row, leaves none. The original then commits after the client was told otherwise. |
| The resumption first commits a fence | It costs a write per session during the failover, and fails on a full disk. |
| The owner challenges the proxy before an attachment runs | Chosen. It stores nothing, and costs a round trip per login and takeover. |

In the simulator, a gateway that answers the challenge itself causes a duplicate commit at seed 9. An owner that leaves the earlier attachment open causes one at seed 0. Acknowledgements from the gateway instead of the proxy give an unexpected answer at seed 0.

A signature over the session's state was rejected: the state is a sum of changes, so each reply would need a hash of all of it. Only the identity is signed. The rest is checked as input, with limits, because decoding can multiply its size by 24.

## Detection

| Option | Result |
|---|---|
| The router's `/health` requests | The node port may be closed to applications, and a lost SYN costs 1 s. |
| UDP | One more port to open, and no TLS. |
| Pings on one TCP connection | A loss in either direction counts, and a lost retransmission stalls it for over 200 ms. |
| Heartbeats every 50 ms on two connections | Chosen. The next heartbeat triggers the retransmission of a lost one. |

Any byte of any session counts as a heartbeat, so a gateway that is merely busy keeps its sessions. Silence counts only while another gateway is heard, and in ticks, so neither a fault of the proxy's own network nor a pause of its process moves anything. A wrong suspicion is safe, but fails open transactions with 40001.

20 proxies watched three gateways, with a debug build on a busy machine. At 1% packet loss in each direction, none left a gateway in 10 minutes. At 5%, there were 12 wrong suspicions in 3 minutes, which is one per proxy in 5 minutes.

## CPU time

`celldb demo --databases 60 --history 100 --rate 12000 --fault none --proxy --compute-nodes 1 --gateways 1`, one run each of a test build on 8 cores of a busy machine:

| Threads | µs per request, a wake-up per message | Polling under load, as the gateways do |
|---|---|---|
| 4 | 63 | 68; no thread has enough requests to poll |
| 1 | 54 | 48 |

The benchmark had used four threads per proxy, and now uses the default of two. At 40,000 requests/s with TLS and 500 databases, both changes together took the proxies from 102-105 to 86-90 µs, in three alternating runs on an idle machine. Neither build met the latency objective there, with look-ups at a p99 of 2.3-4.4 s. A polling thread spends 76% of its time in system calls: 5.4 per request, which is the two reads and two writes of each round trip. 61% is in `send`, over half of that in the receiver's TCP code, which runs on the sender's core over loopback. Only a multiplexed connection per gateway would remove calls, at most half of them. It was not built.

## Terminated sessions

| Option | Result |
|---|---|
| The owner remembers them | The first version. A takeover forgets them |
| The gateways remember them | Not built. A gateway that restarts or has no link misses them |
| A receipt | Not built. Its commit can wait for a lock of the next session that is to be terminated |
| The database's header, which needs no lock | Chosen. Each reservation of a sequence logs it, so it has only the last 256 |

## What the tests found

- An independent tester (a model) found three faults. A session that `pg_terminate_backend` had ended resumed and committed, because only its frozen gateway had been told; owners now remember such sessions. A cancellation of an idle session without a gateway hit the next statement. The time of a `BEGIN` was lost, which changed `now()`.
- `celldb db restore` waited for ever when the first gateway of its URL was frozen, because its driver's timeout covers only TCP. Commands now start on the next host after 2 s.
- The first driver test relied on `--zone` to place its sessions. At a load average of several hundred, a session landed elsewhere. The test now blocks the other zones while it connects.
