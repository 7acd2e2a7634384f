# The rate of interactive transactions

## Problem

pgbench's default script had lost over half its rate with row-level transactions, and no benchmark covered long transactions
with joins and foreign keys. `scripts/compare_transactions.py` now runs three such workloads.

## Measurements

Commits per second with 32 closed-loop clients, 8 server cores of an AMD EPYC, no delay between zones, and builds without LTO.
Each figure is one run of 3 s, and the systems alternated. The host withheld 0.3, 49 and 61 CPU seconds in the three rounds,
which depressed the last column in rounds 2 and 3, and several others in round 3.

| Workload | Level | PostgreSQL 18 | Replay | Exclusive after an insert | Shared (chosen) | Shared, waits by page |
|---|---|---|---|---|---|---|
| `tpcb` | default | 277, 277, 263 | 2,287, 2,300, 1,190 | 1,515, 1,613, 1,541 | 2,044, 2,117, 2,099 | 2,721, 1,306, 1,514 |
| `tpcb` | `READ COMMITTED` | 2,083, 2,232, 2,146 | 1,006, 940, 608 | 1,512, 1,481, 1,023 | 2,006, 2,156, 2,421 | 2,421, 747, 1,384 |
| `orders` | default | 768, 901, 751 | 900, 846, 837 | 977, 999, 433 | 872, 860, 1,018 | 1,077, 348, 608 |
| `orders` | `READ COMMITTED` | 4,277, 4,585, 4,393 | 691, 735, 710 | 1,068, 1,073, 343 | 964, 980, 1,173 | 1,103, 237, 573 |
| `hot_account` | default | 333, 370, 180 | 2,226, 2,413, 2,608 | 2,469, 2,523, 829 | 2,329, 2,387, 2,707 | 3,307, 721, 2,674 |
| `hot_account` | `READ COMMITTED` | 567, 536, 264 | 696, 700, 724 | 2,430, 2,560, 959 | 2,325, 2,647, 2,816 | 2,805, 1,583, 2,824 |

Only `tpcb` has an insert that [keeps the locks shared](row-transactions.md), which gains it about a third. On the other
workloads, the two middle columns run the same code, so their difference of up to 14% in the first two rounds is noise.

## What limits `orders`

It has a quarter of PostgreSQL's rate at `READ COMMITTED`. The guess was the cost of read sets and validation. A profile
showed otherwise: the owner had about a quarter of the cell's CPU time, and no function of the transaction crate had 2% of that.
Each of the 13 statements takes about 2.5 ms. Its snapshot advances to the newest commit, so its reply waits until that
is durable. At `READ COMMITTED`, it also needs a round that confirms the epoch.

One experiment let a statement in a block wait only for the commits of the pages that it had read. Errors and commits
still waited for the whole snapshot. It gained 14-42% in the one undisturbed round, which does not justify a change of the
output gate, so it is not in the product. The last leaf of a growing table is always recent, and the rounds remain.
