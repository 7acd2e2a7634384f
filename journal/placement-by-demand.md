# Placing groups by demand and speed

## Problem

On [ten cells](time-breakdown.md), payments fell 20-41 s behind while the machines were 33-40% idle. The [earlier balancer](ownership-by-load.md) had four faults. It knew no speeds. It could move no group with half of a node. It took 14 nodes at 89% busy for an overload, although they kept up. And many of its handoffs were postponed, because an interactive payment takes 90-180 ms there and the hold lasted 100 ms.

## What a node measures

| Signal | Verdict |
|---|---|
| CPU time divided by busy time | Used. It shows contention, throttling and steal time of the loop's own core. An idle node runs in bursts that are too short to be interrupted, so samples are weighted by load and remembered |
| The machine's steal time | Used. With 1.3 of 3 cores withheld, an owner still ran for 0.60 and waited for 0.18 of the time, against 0.74 and 0.13 on a healthy one. Its round trips took 21-63 ms instead of 5-8, because the other cores carry its packets |
| Active sessions | Used for the queue. That owner's tenant had exhausted its 300 connections while the loop had idle time. The threshold falls as the idle time does. Its constants come from one run of one cell |
| The owner's latency | Not built. It includes locks and page replicas, which follow the tenant to any node |
| A thread that spins, or times its own wake-ups | Not built. It would measure an idle node, at a cost on every node |

The size of a backlog is unknown, because it waits in the client's pool. A standing queue simply adds half.

## When a busy tenant moves

Neighbors leave at once, since their caches are small. A heavy group adds up the service that it loses against the best other node, and moves when that reaches the assumed cost of a move, 0.8 s. A large gain thus acts in a second, a small one in six, and noise not at all. The target's lighter groups hardly count, because the same rule evicts them next. In a full cell no node is empty, so a rule that needs room on the target would never move the busiest tenant.

## Options in the model

`crates/placement/tests/balance_full_cell.rs` runs 21 real balancers and estimators with 64 groups, noisy measurements, late and lost reports, failing handoffs and cold caches. Each figure is the worst of nine seeds: the longest delay in seconds, and in parentheses the handoffs of the busiest group. No variant makes a handoff at three times the capacity.

| | Owner at 15% | Owner at 70% | Slow successor | Heavy neighbor cannot move | Moving hot spot | Zone lost and back, changing speeds | The same, busiest tenant above any node |
|---|---|---|---|---|---|---|---|
| Earlier balancer | 58 (0) | 16 (0) | 46 (0) | 26 (0) | 14 (0) | 52 (0) | 27 (0) |
| **Chosen** | 3.1 (1) | 1.6 (1) | 3.3 (1) | 2.3 (1) | 0.6 (0) | 2.7 (3) | 11 (3) |
| Without speeds | 58 (0) | 16 (0) | 41 (0) | 2.1 (1) | 0.6 (0) | 9.4 (0) | 14 (0) |
| A queue adds no load | 3.2 (1) | 1.6 (1) | 4.7 (1) | 2.2 (1) | 0.6 (0) | 3.0 (3) | 11 (4) |
| Any gain, at once | 22 (34) | 18 (32) | 5.8 (7) | 18 (30) | 7.9 (54) | 14 (30) | 11 (32) |
| Only gains above 1.5 | 3.1 (1) | 16 (0) | 3.3 (1) | 2.3 (1) | 0.6 (0) | 6.7 (1) | 6.3 (2) |
| Speed not remembered | 3.1 (1) | 1.6 (1) | 3.5 (1) | 2.1 (1) | 0.6 (0) | 2.5 (3) | 6.1 (2) |

The queue's load gains little here, since the model has no tenant that is bound by latency. Remembering the speed saves 13-30% of all handoffs on slow or changing machines, and no delay. The last column varies with the seed more than with the variant: that tenant never drains what a move or a slow spell has cost it.

## Real processes

One tenant sends twice what its slowed owner serves, beside two idle nodes. These are single runs on a busy machine.

| Owner | Longest payment, s |
|---|---|
| Stopped for 85% of every 5 ms | 2.1 |
| Of every 60 ms | 1.4 |
| Of every 20 ms, with ten connections | 2.2 |
| Shares a core with seven spinning processes | 1.4 |
| Stopped for 85% of every 5 ms, like the node that it tries first | 5.2-6.3, with the first version |

With 48 tenants that send 2.4-3.8 times what three slowed nodes serve, two runs made no handoff.

## Separate machines

One run of the first version, on one cell whose log nodes and client machines were short of CPU, had a longest payment of 15 s with a zone dark. It does not compare with the earlier release's 7 s on other machines.

- A node at speed 0.4 lost its groups, as intended. One that was 93% busy shed four groups and then served more requests at 77%.
- The cell made 12 more handoffs than the earlier release while the zone was dark, and page misses per request rose from 1.07 to 1.31, against 1.05 to 1.18. A few groups moved twice, because several nodes chose the same target.
- Two owners at speeds above 0.8 were 72-75% busy with 260 active sessions, and kept their neighbors. "Count a node with a standing queue as busy" would have evicted those, and the next commit undoes it. Their tenants most likely waited for slow log nodes, to which cold caches add fetches. A queue thus makes a node shed only from 78% busy. Neither form was measured against the other.

## What was wrong

- **The hold hid the load.** A tenant left a slow node and returned 7 s later. The hold had lowered its last reported load, so its new owner took it for a light group. Recent peaks now decide that, and a return to a slower node assumes the worst case of no batching.
- **A slow node need not look busy.** With ten connections, the owner was stopped mostly while it waited, showed 60% busy, and fell 9-12 s behind. Its measured speed was 0.1, so such a speed now counts as saturation while sessions are active.
- **A contended host makes every idle node look fast.** A tenant with one client moved for nothing. Such a tenant now stays. One with a queue can still try each idle node of such a host once.
- **Returns oscillated** where requests do not batch, and the square understates the load: up to ten handoffs in two steady minutes. No group returns to a busy tenant's node now.
- **The longer hold let an overloaded group return.** With shedding disabled, the independent check saw one handoff during an overload: a return that had become due, and that the 100 ms hold used to postpone. A group with a backlog now never returns.

## Open questions

- A slow page replica also exhausts a pool. Above 78% busy, its owner then sheds neighbors, which helps little. The time that requests wait for pages would tell the two causes apart.
- A drain and a slow network link still hand groups off in succession order, and shedding corrects that afterwards.
- Two busy tenants in one group cannot be separated.
