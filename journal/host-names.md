# Host names

## Problem

Every dial called `getaddrinfo`. With the first name server in the dark zone, glibc waits 5 s before it asks the second, and a dial times out after 3 s. Open connections kept working, so the cell survived the zone loss, but after 3 s of packet loss all 12 databases of a test cell stayed down.

## Options

| Option | Objection |
|---|---|
| Require IP addresses | Breaks released configurations, and the replacement of a machine under its name |
| A longer dial timeout, or a resolver that asks all servers at once | Still needs some name server |
| Resolve once at the start | A moved name needs a restart of every peer, and a node that restarts during the outage stays down |
| Dial the last known address, refresh it in the background, and store it | Chosen |

A stale address is harmless, because the handshake names the cell and the node that it expects. Addresses never expire, and "no such name" does not remove one, since a broken name server can say that too. A node looks up all its peers in advance: a gateway may first dial a compute node at the failover.

## Result

A debug build on one machine, with zone a frozen and the first of two name servers silent, so that a lookup took 5.0 s. All 12 databases accepted a write within 0.6 s of the zone loss, and within 0.9 s of the end of 3 s of total packet loss.

The first version loaded the stored addresses in `Network::bind`. The test of a cold start without a name server failed, because a gateway opens its client port before that. The process now loads them before it starts its role.
