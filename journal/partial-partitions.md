# A gateway that clients reach but its cell does not

A zone that lost its links to the other zones stopped a third of the databases. The other zones took its groups over within a second, but its gateway kept accepting logins and held each request for 30 s. TCP timeouts in the drivers do not fire, because the gateway's kernel answers. The reconnect then went to the same gateway.

## When to give up

Holding a request is what gives a client the true outcome of its commit. Closing the connection loses that, so a needless refusal has a price.

| Rule | Problem |
|---|---|
| Shorten the hold to 2 s | The repair after a zone plus one node takes longer, and no other gateway would do better |
| Give up when no other zone is heard | A cell whose other two gateways have crashed would lose its last one |
| Give up when the owner's link is silent | The isolated zone's own compute nodes still answer, and still list their former groups |
| Give up when no reachable compute node covers the group | An owner whose event loop is late would cost all its clients their connections |
| The last rule, but only if some zone's gateways are out of contact | Chosen |

The rules were compared by these counterexamples, not by measurements. With one zone out of contact, that zone is most likely dark and the survivors are at their busiest, so the wait is 4.8 s instead of 0.9 s.

## How to refuse

libpq tries the next host after 57P03, but not after a connection that closes during the start-up. A refused TCP connection is the one signal that every driver with several hosts acts on, so an isolated gateway closes its port.

## Clients that go dark

A dark application server kept a row lock for 33 s. With an unacknowledged reply it kept an advisory lock for 15 minutes, because Linux sends no keepalive probe while it retransmits. `TCP_USER_TIMEOUT` bounds both, but also ends a live client whose receive window stays closed, such as an export into a slow pipe. So keepalive handles idle connections, and a sample of `TCP_INFO` each second handles the others.

The first version of that sample also required that no ACK had arrived for a second. A one-way partition defeated it: the client's own retransmissions carry ACKs, although they acknowledge nothing new. The kernel's counters of unanswered retransmissions and probes are enough.

## Cancellations

A gateway that did not have the session forwarded the CancelRequest and closed the connection at once, so the client's next statement could overtake it. Waiting for an acknowledgement closes that race only until the wait times out. Asking for the request's number first closes it for any delay.

## Rare stalls

Two of the first seeds from 7,100,000 broke the limit of 10 s, after 30,000 others had passed.

- **7,118,218.** The map's owner began a repair and changed the map's own members in one commit. The second change fenced it, and the map went to two faulty nodes in turn while the group had no owner. The map's members now change only while no repair is due. The longest stall of that seed fell to under 6 s.
- **7,129,850.** A gateway reached neither the owner nor the only peer with a direct path. Its other peer was relayed and so offered nothing, which left the limit of 8 failure timeouts. Offers now also list the nodes that are reached through a relay. That stall also fell to under 6 s.

After both changes, one of 100,000 seeds failed. In **7,196,844** the map's owner heard no compute node, so it missed their demand for a repair. All other log nodes took the map over at once, and the highest node ID won. That node had a slow disk and gave the map up, and the succession returned it to the first. All had doubled their delay, so the same node won again, 3 s later.

Two rules end that cycle. Only the winner of such a duel backs off, so the next has another winner and comes no later. And compute nodes are to the map's owner what gateways are to the others: a node that hears them in fewer than two zones goes last, and yields before any repair is due. The seed's longest stall fell to under 6 s.

No random seed noticed when a takeover's claim expired under a long delay, because one slow log node is soon replaced. The draw now also delays all log nodes of a surviving zone. That showed another stall: over slow links the demand for a repair came after a change of the map's members, which then cost two slow takeovers of the map; 1% of 100,000 seeds failed. Such changes now wait for every group that lacks a quorum and can get one. Without the rule on claims, 9 of the 200 fixed seeds fail.

Seed **5,000,271** broke the limit with a gateway that [kept changing its path](bug-changing-paths-keep-clients.md).

## Separate machines

Commit 90b57aa ran on nine machines, each with a log node, a compute node and a gateway. One `celldb bench` sent 5,000 requests a second to 256 cached databases, with `--request-timeout 10`. A second probed 64 others with `--response-timeout 30`, so that like libpq it left a gateway only when told to. No answer was wrong. From the second row on, a zone was dark and the faults followed each other in one run.

| Fault | Longest pipelined payment | Failed requests |
|---|---|---|
| A zone is cut off from the others, but not from clients | 1.7 s | 0 |
| One machine's packets are delayed by 700 ms; five times, on five machines | 3.9, 4.8, 4.2, 4.3 and 6.2 s | 0 |
| One machine's disk is limited to 10 operations a second | 3.4 s | 0 |
| One machine receives nothing from two others | 2.9 s | 0 |
| A log node is destroyed | 3.3 s | 0 |
| Then another restarts | 2.7 s | 0 |
| Then all five survivors restart at once | 11.7 s | 3,487, at their timeout of 10 s |

The last row includes the grace period of a cold start.
