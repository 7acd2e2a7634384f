# Nodes that are neither dead nor well

## Problem

With one zone dark, every quorum needs all four remaining replicas. Three further faults then stopped a cell although a healthy spare was running:

- A log node that compute nodes could not reach was never replaced, because the owner of the map still heard it. 21 of 32 databases stayed down. A disk at 10 IOPS was not noticed either.
- A log node that only one compute node reached made that node the owner of all its groups.
- 700 ms of delay on one machine caused 1,142 fencings and one takeover in 61 s. A takeover was claimed for 1.8 s whatever its progress, and each repeated `Prepare` was answered with the tail, until 128 MiB were queued.

## Who measures

| Signal | Verdict |
|---|---|
| Heartbeats at the owner of the map | One observer, and not the path of a commit |
| Each writer's unanswered rounds | They end with the writer. A node that has lost a group forgets why, and gets it back. |
| A probe that waits for an `fdatasync` | Adds I/O to the disk that is short of it |
| **A probe on the appends' connection, whose reply states the current time of a group commit** | Chosen: 20 small messages a second per pair, in the keepalives' packets |

Only the last was built.

## Who is at fault

A bad link has two ends. Moving the group takes a second, and replacing the replica copies data, so a group moves if most compute nodes can serve it. Otherwise the few that can wait 4 s for a repair, because they would collect the load of all the others.

The owner of the map can be the faulty node. It then hears no demand, or cannot meet it. Ranking candidates by their number of good links does not help, since a faulty node can have five, like a healthy one. So every log node plans the repairs, and one that could have done a repair 1.5 s ago takes the map over.

## What the simulator found

The first version failed 21 of 600 seeds.

| Failure | Cause | Fix |
|---|---|---|
| A group reached generation 17 in 10 s | Two compute nodes demanded sets that each suited only one | A new set must suit strictly more nodes |
| A restarted replica answered probes but could not recover | Only other log nodes knew, and they did not hear it | Owners also name the members that do not vote |
| A slow owner blocked the repair that others needed | The new set had to suit the owner | Only an owner with a timely quorum has that veto |
| The replacement of a slow member and an urgent repair undid each other | The spare was unreachable for the owner | A voluntary repair may cost no node its quorum, fast or slow |
| Log nodes took the map from each other every 1.7 s | Each expected to do better, and none could finish | Back-off, and members that do not vote do not count |
| An owner with good quorums that gateways barely reached kept its groups | One gateway's occasional heartbeat made it reachable | It needs loss-free contact with gateways of two zones, or yields to a node that has it |
| A group changed hands four times a second | Only the node itself believed that it was slow | Its heartbeat says so |
| Two members that were useless only once enlisted replaced each other 30 times | A node that is no member cannot be seen not to vote | The pause between repairs of a group doubles |
| An owner behind 60% loss counted as merely slow | Each lost record made the only page source look stale, which reset the demand | A quorum that loses most probes is stalled |
| A repair never finished | The owner of the map had a quorum, but its pages never caught up, so it could not read the map | It gives the map up after 3 s |
| A new member never learned the map | It always asked the same peer, which did not hear it | It asks each peer in turn |
| A gateway that was cut off with its zone and one more log node kept its clients | Three old members reported no owner, so no other gateway seemed better | That conclusion needs a majority of the map's members |
| A gateway alternated between two slow relays for ever | Their offers counted as contact | It gives up after 2.4 s if a peer reaches more, and retries a direct path that answers |

The first model of a lossy link dropped single session messages. Links then broke faster than a request could pass, which TCP cannot cause. Session messages are now delayed by retransmissions instead; replication messages are still dropped.

## The transport

The simulator has no connections, so it missed that a dial timed out after 400 ms: no connection could be opened over a longer round trip. A longer timeout would delay the discovery of a healed path. A failed dial therefore starts one background connection that measures the round trip, and the timeouts grow by eight times the result.

## Costs

- A slow member is replaced after 4 s, and its successor copies data while a zone is already dark. The delay doubles with each such repair of a group, because the successor is busy and may be the next that is slow.
- A node without a timely quorum waits 2 s before a takeover, also when no other node has one.
