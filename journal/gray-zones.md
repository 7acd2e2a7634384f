# Lossy and flapping zones

## Problem

With 12% packet loss between one zone and the others, that zone's compute node held 22, 0, 22, 0 and 14 groups in turn, and the p99 of payments stayed at 0.3-0.4 s. A fully dark zone gave 6 ms. A peer counted as slow only if most of its replies were late, which loss never causes. The clients of the zone's gateway stayed slow whoever owned their groups.

## The signal

The share of probe replies that were 50 ms late, over 3.2 s, at the six log nodes of the other zones, for the lower median of the zone's four nodes. Real TCP on loopback, 15 s each:

| Packet loss | 0 | 1% | 3% | 5% | 12% | 30% |
|---|---|---|---|---|---|---|
| Median share | 0 | 1.0% | 4.2% | 6.2% | 17% | 28% |
| Range | 0 | 0-2.1% | 1.0-6.2% | 3.1-9.4% | 14-23% | 21-35% |

One link has 16 samples in that time, too few to tell 5% from 1%. The sum has 96 per node. The kernel's retransmission counters would be sharper, but miss a zone that pauses, and the simulator could not test them; they were not tried.

## Wrong guesses

| First version | What happened | Change |
|---|---|---|
| A threshold of 8%, above the 6.25% that one pause of a zone causes | It is above the share at 5% loss | Heartbeats carry the intervals, one pause is skipped, and the threshold is 4% |
| Three times the lower median between the other zones | With 1% loss on every simulated link, 12 takeovers in 600 s | Five times the upper median: none |
| No look at the zone's own reports | With about twelve runnable threads per core, three nodes of a zone were late together by chance, and its gateway sent clients away | Loss is mutual, a lack of CPU is not. Without mutual lateness it takes 30% |
| The gray zone's compute node may demand repairs | A simulated client of a healthy zone stalled for 1.3 s | Its demands are ignored |

The healthy nodes take the groups; the lossy node does not hand them off. Its view of its successors is unreliable, and the group would be without an owner while the handoff message is retransmitted.

## Clients

Closing the gateway's port, as for a zone that is cut off, would turn 5% loss into an outage for a client that knows one host. The gateway cannot see a client's URL. The first version ended each session once, before a transaction, and refused one login in return. At 5% and 30% loss, the p99 of all clients was back after 2-5 s. The independent history check rejected it: a running gateway must not end a session, and psycopg reports a fatal 57P03 in a pipeline as a lost connection, so clients lost the outcome of their commits. Only the sessions of a proxy now move, and direct clients stay slow. The result below is of the first version.

## Flapping

The pause between handoffs doubled after each failure, so a zone that was slow for 4 s of every 13 s got its group back in periods 2, 3, 5 and 9 of 12. A node must now outlast its earlier healthy periods, and gets it back only once.

## Drains

With one zone drained and another lost, the third took twice its planned load. Clearing the mark in the map would need a map change during the outage, and would forget the operator's intent. Each node now ignores the mark while another zone has no healthy compute node. A wholly drained zone goes first for the lost zone's groups, because it is idle: 31 and 33 groups, against 0 and 64.

## Result

One run at 12% loss, on eight cores that other work also used: the zone had no groups within 2 s and got none back in 45 s. The longest payment took 0.25 s, and the p99 was 26-31 ms against 10 ms before the fault.
