# The proxy kept its sessions on a slow gateway

**Found** in the ten-cell run, where one gateway had lost 1.5 cores to the hypervisor and tenants fell 10-22 s behind. An independent tester (a model) reproduced it with a gateway that runs for 3 ms of every 60: payments took 26-27 s.

**Cause.** A gateway was ranked only by its silence, its health and its zone, and a session asked once a minute whether to leave.

**Fix.** The proxy times echoes on the heartbeat connections, and [moves sessions](../docs/proxy.md#when-a-gateway-is-slow) between transactions. The reproduction's longest payment is then 0.04 s, and the two sessions of that gateway move once. It is found slow after 0.8 s, also if it is of the previous release.

With 100 tenants at 5,000 requests/s, three gateways that all ran for 15% of the time lost no session. One that ran for 3% lost 153 sessions in 2 s and its other 190 afterwards, in equal parts to the two others. No request failed, and the longest payment took 0.53 s.

| Question | Chosen | Not chosen |
|---|---|---|
| Signal | An echo through the event loop that serves sessions, at random intervals | Request latency blames a gateway for a slow tenant. Late heartbeats miss a slow network, and show only 10 ms of the reproduction's 57 ms pauses, because the timer falls into their rhythm. They remain the signal for gateways without echoes |
| Statistic | The mean, in three of four intervals | A median misses a gateway that is paused half of the time. One mean would take a retransmission for slowness |
| Reference | The slowest of the fastest third | With the fastest, eight busy gateways could send their sessions to one. With the median, two slow gateways of three would keep theirs |
| Pace | Permits per interval, only while the latency is high | Leaving at once sends a gateway's whole load and its handshakes to neighbours that are two thirds busy |
| Order | The new gateway accepts before the old connection closes | Closing first ends a session that no other gateway takes, or whose state exceeds 2 MiB. The move of an idle session once a minute did that, and now uses the same code |
| Protocol | A frame that a gateway sends only in answer | A new version would separate proxies from released gateways |

Only the first row's pauses were measured; the other alternatives were weighed on paper.

**Open.** An echo does not wait in a database's own queue on the gateway, so a gateway that one tenant saturates does not count as slow.

**Tests.** `session_leaves_a_slow_gateway_once_it_has_no_transaction_or_lock`, `session_keeps_a_slow_gateway_if_the_other_refuses_it` and those of `slowness.rs` in `celldb-proxy`, and `tests/known_issues/saturation/proxy_keeps_slow_gateway.py`.
