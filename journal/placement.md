# Placement by bytes and load

## Problem

Placement counted databases and replicas. With Zipf-distributed sizes, some node of the planned pool overflowed in 46 to 99% of simulated placements. A rebalance aimed at a fixed layout, so one more node moved about half of the page replicas.

## The unit

| Option | Assessment |
|---|---|
| More groups | 1,024 groups cost [12-19% of CPU](log-per-group.md), the count is permanent in existing cells, and two tenants of 1 TB can still meet |
| Split a group in place | Its log, page file and archive would all have to fork. Not built |
| **Keep 64 groups, and move a database out of one that has several large ones** | Reuses the move between cells. It is needed only for the few largest tenants |

An automatic move must not cost a backup. The destination used to take its first base after the cutover, which leaves a large database without a restorable state for the whole upload. Copies are now archived while they are made.

## The cost function

A step is a greedy move that lowers the sum, over nodes and resources, of utilization to the fourth power. The figures are from `crates/placement/tests/growth.rs`: 20 TB on 12 nodes of 2 TiB per zone, which is 76% on average.

| Variant | Fullest node after growth, 40 seeds | After the loss of the largest tenant's node, 20 seeds | Bytes copied for a new node, in shares, 20 seeds |
|---|---|---|---|
| Largest gain first | 83-96% | 86-106% | 1.4-2.1 |
| Largest gain per byte, and large groups kept apart | 84-92% | 87-95% | 0.9-1.1 if size and load are related, 1.2-1.5 if not |

The first variant gave the new node the largest group, and then refilled that group's old node from the others. It also let two large groups share a node, from which neither could leave once the cell was full. The two changes were measured only together. Growth from empty to full copies 4 to 21% of the data.

With other planned rates and 60 seeds, a new node still caused copies of 0.95 to 1.79 shares, because the space that it freed let the old nodes exchange groups. A requested copy to a node that is not short of pages must now gain in proportion to its size, and a node's only large group stays. That gives 0.95 to 1.35. The factor was chosen on those seeds; three beyond the test's 20 exceed its bound of 1.1. Such a factor for automatic steps overfilled a node after a loss (105%), and so did letting a zone wait for a group that another zone is changing. The search is greedy, and guarantees no fit.

The log rate is the hardest to balance, since the top tenant alone is 60% of a node's share. The busiest node gets up to 1.17 times the planned rate, so its log lasts 27 hours instead of 32.

Swaps were not built. Half of a swap overfills a node, and the simulation did not need them.

## Dropped data

SQLite keeps freed pages, with their content, in a free list.

| Option | Assessment |
|---|---|
| `auto_vacuum` | Changes the format of every database, and adds a pointer page to each split |
| `secure_delete` | `DROP TABLE` would hold every page of the table in its transaction |
| **Zero the freed pages in the background** | Needs no format, because page files compress them. It reads only the trunks of the list |

A new owner does not continue an interrupted pass. It cannot tell zeroed pages from others without reading them, and repeating all passes would add work to a failover.

## Wrong guess

The first page replica of a zone in the member list is its lasting one. The first draft kept that order by sorting the members when one is promoted. But a promotion keeps the generation, and a writer matches its followers to the members by position, so it would have counted a tail replica's checkpoint. The members are now sorted only when a repair begins.

## Not done

- A rebalance no longer restores the initial layout, in which the groups of one owner share replica sets. The effect on batching was not measured.
- Two busy tenants in one group are not separated unless they are also large.
