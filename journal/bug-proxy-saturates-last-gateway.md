# A proxy sent all sessions to the last gateway of its URL

**Found** in the [nine-cell run](time-breakdown.md#what-stands-in-the-way). With a zone dark and one more gateway slow, one gateway served 20,000 round trips/s beside others at 7,000, and payments took 14-26 s.

**Cause.** A printed URL has one gateway per zone, and the proxy knew no others.

**Fix.** The proxy [discovers](../docs/proxy.md#which-gateways-it-uses) the cell's gateways from those of its URL, and weights them by the latency of their echoes.

One tenant with 300 connections sends 5,000 requests/s through a proxy with its printed URL. The nine gateways are stopped for most of every 5 ms. Then a zone and one more gateway of the URL freeze. One run each, on 8 cores of a busy machine:

| | Round trips/s of the five remaining gateways | Longest payment in the 23 s, and from their 10th on |
|---|---|---|
| Before | 6,017, 0, 0, 0, 0 | 6.6 s, 6.6 s |
| After | 1,587-1,619 each | 0.61 s, 0.33 s |

| Question | Chosen | Not chosen |
|---|---|---|
| Source | A gateway, when its heartbeats start | Longer URLs help no existing URL, and make a driver wait for three dark hosts in a row. Control may be down |
| Protocol | Two new purposes of a connection, which an earlier gateway refuses | A new frame among the heartbeats fails earlier proxies |
| Trust | TLS as for the URL's hosts, and the same incarnation, on an open heartbeat connection | Trying an address with a session costs a request the connect timeout behind a firewall. A certificate alone accepts another cell on a reused port |
| Address translation | A list counts only if it has the address by which the proxy reached its sender | Probing every list would send packets to private addresses of the client's own network |
| Limit | 256 heartbeat connections per gateway for proxies that have discovered it | With one shared limit, the 513th proxy of a cell would get no heartbeats, where 1,536 had them |
| Bursts | At most twice the recent assignments of any equal gateway | By the session count alone, a gateway that has just recovered gets every session that moves, and the busiest move first |

The alternatives were weighed on paper.

**Cost.** With nine gateways, a proxy has 18 heartbeat connections instead of 6. Its start waits up to 0.2 s longer if a discovered address does not answer.

**Tests.** `discovery_tests.rs`, `sessions_are_spread_in_proportion_to_speed` and `empty_gateway_gets_only_part_of_a_burst` in `celldb-proxy`, and `check_discovery` in `tests/drivers/check_proxy.py`.
