# Owners by load

## Problem

Succession orders gave every compute node the same number of groups. With 4,000 databases under Zipf's law, the busiest has 11% of the traffic, as much as a whole node's share in a cell of nine. Its owner also carried six other groups, and after a zone loss it received its share of the orphans too.

## Who decides

| Option | Verdict |
|---|---|
| The map's owner rewrites succession orders | Rejected: a commit and a new map for every node at each move of the hot spot, and the map's owner may be in the lost zone. |
| Survivors each compute the assignment after the loss | Rejected: their views differ by a report. Two that both think they are first duel, and if neither does, the stall grows by 300 ms. |
| **Each owner announces a successor per group in advance** | Survivors have the same last announcement, so a takeover needs no new message. |

The nodes of one zone fail together, so their plans must not pile onto the same survivor. Each runs the same greedy assignment over the whole zone, heaviest group first, and uses the announced choice for groups that are not its own. A group keeps its successor unless another is 5% of a core better.

In the model of `crates/placement/tests/balance.rs`, six nodes carry 2.8 cores, so the four survivors of a zone loss average 0.70. Over 512 random placements of the databases, and the loss of each zone:

| Successors | Busiest survivor, worst case |
|---|---|
| From the map | 1.41 cores |
| By load | 0.96 cores |

The first version of the test had 64 placements and required less than 0.8 cores. It passed with 0.79 only because of its seeds: four of seven other sets of seeds reached 0.84 to 0.94. A single group can carry half a core, and no choice of successor splits it. The test now requires each case to be within 0.05 cores of a lower bound for every assignment.

## Measuring a group's load

Request counts would take an endless scan for an idle group. The scheduler already reads the clock when a transaction ends or yields, so those times divide the thread's CPU time among the groups, at the cost of one addition. CPU time, unlike busy wall time, does not rise on a noisy host, where a move would not help.

## Not moving

- A first rule called the cell overloaded when its *mean* load was above the threshold. With a low threshold one saturated node then hides two idle ones. It now counts busy nodes.
- The first threshold was 80% of a core for 0.5 s. A healthy full cell at peak then made 1 to 7 handoffs per run. Batches grow with load, so the cost of a request falls from 130 to 68 µs as a node gets busier, and 80% is far from saturation. The default is now 95% for 1 s without a break.
- After an overload the hot group's backlog lasts longest, which looks like a hot spot. Hence 10 s without shedding. A failover has the same shape but needs the shedding, so the loss of a node suspends that rule.
- A group used to go to any healthy node that precedes its owner. That would undo the choice of successors right after a failover, so it now returns only to the first.
- A group that came back within 60 s counted as a failed handoff and doubled a pause that also delays drains. It no longer does if a healthy node handed it back.
- After a change of its replica set, a group's owner waited 300 ms for news of a successor, exactly as long as the next candidate waits for the owner. They duelled, a former owner counted that as a failed handoff, and a few steps of `config apply` doubled its pause past a minute. An added compute node then got no group. I had put the test's timeouts down to a loaded host. The owner now resumes at once, and a repair ends a handoff's probation. Before, 4 of 16 runs waited over 6 s.
- With fifteen nodes, the independent check saw no handoff from a saturated node in 4 of 10 runs. I guessed that its one other active group, at 1% of a core, was too light to be shed, but a threshold ten times lower failed too. Logging showed three attempts, 5 s apart, of which each found the group busy beyond the 100 ms hold. The threshold stays, and so does the delay, since every attempt pauses the group.
- A handoff ended sessions that held advisory locks. A voluntary one now leaves their group alone.

## CPU time hid saturation

Load was first the thread's CPU time. On a machine whose hypervisor withheld up to 7% of all CPU time, `top` showed the owner of the busiest tenant at 99% before the fault, and two of four runs of a full cell made no handoff. Their stalls were 1.84, 1.45, 0.86 and 1.05 s. CPU time leaves out what the hypervisor withholds, so such a thread can stay under 95% of it with no idle moment. Load is now the time in which the event loop is not waiting for events. The two measures were not run alternately, so the gain of this change by itself is not known. The runs on ten cells used CPU time.

## Groups with overlapping long transactions

A handoff held new transactions for 100 ms and gave up if any was still open. Where long transactions overlap, that never succeeds. The scenario that showed it was first given another load and threshold, and then fewer cores. Both hid faults of the product, so its original form is back, and the changed form stays as a second suite.

| Option | Why not, or result |
|---|---|
| Abort the open transactions with 40001 | A voluntary move would fail transactions, also at `READ COMMITTED` |
| Hold everything for longer | Every payment of the group's 60 tenants waits for one tenant's report |
| Move open transactions to the next owner | Needs their locks and recorded inputs on the wire |
| Plan the hold, and defer only sessions that would outlast it | Chosen. With three overlapping transactions of 3 s, the plain hold fails and the planned one succeeds, while a short session never waits 200 ms (virtual time) |

The prediction is each session's longest recent transaction. A client that opens a connection per transaction has no history, so its long transactions can still keep a group in place.

The original scenario exposed a second fault. With a threshold of 30%, ordinary load made the whole cell count as overloaded, and a saturated node shed nothing. A node with 1.5 times the median load now sheds in spite of that. At the default threshold the rule never applies, because the median is then above 83%.

With both fixes the scenario still failed in 4 of 10 runs, so long transactions had been only part of the cause. All four targets were among the six databases that had a compute node to themselves: 24 databases do not give each of 15 nodes two. Such a node has nothing to shed. Shedding its empty groups would have passed the scenario and helped nobody. The suites now have 30 databases, and count only the handoffs of the saturated node, where any takeover in the cell used to count.

## Busy time is not load

On cold data, compute nodes used 0.46, 0.60, 0.77 and 0.84 of a core for 1,800, 2,800, 5,300 and 7,800 round trips a second, because batches grow with the rate. After a zone loss one saturated node shed nothing until 12 s after the load had ended, which matches the 10 s pause of a cell that counts as overloaded. [9,597 requests failed](page-fetches.md#runs). The squares, 0.21, 0.36, 0.59 and 0.71, are nearly proportional to the rate, so the balancer now compares those.

In the next run a node had shed a group to the zone that then went dark. That handoff had not lasted, which paused all others for 10 s, and a payment took 28 s. The pause no longer applies right after a failover.
