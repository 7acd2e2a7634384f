# With a zone dark, light groups changed owners too often

**Found** in [runs on separate machines](time-breakdown.md): 74-154 acquisitions in 30 s, of which 22 were takeovers. One group moved seven times in 23 s, and fetches per request rose from 1.2 to 1.5.

## Cause

The model of `balance_full_cell.rs` shows the same once the speeds of its 14 survivors vary every second. A node stays busy until its backlog is gone, and shed four groups a second meanwhile, often down to a third of its capacity. Up to six nodes then chose it as their target within 0.3 s, and it shed again. The backlog also made a group with a quarter of a node look heavy, so all its neighbors left.

## Options

Handoffs and the longest delay, as means of 130 random combinations of these rules, each with 81 runs of 30 s. Caches stay cold for 4 s. Without any rule the figures are 103 and 5.0 s.

| Rule | Without it | With it | Decision |
|---|---|---|---|
| One handoff per node in 2 s, except beside a heavy group | 75; 5.2 s | 49; 5.8 s | Kept |
| That exception only for the cell's two busiest groups | 62; 5.4 s | 58; 5.5 s | Kept. With one: 50; 5.9 s |
| A group stays for 5 s, doubling | 56; 5.5 s | 58; 5.6 s | Kept: the most moves of one group fall from 3.7 to 3.2 |
| A lower load on the recipient | 56; 5.7 s | 56; 5.5 s | Kept as a margin. **It was the first guess, and alone it gains nothing** |
| A node sheds only after 2 s, or not within 2 s of an arrival | 59-61; 5.4 s | 52-55; 5.7 s | Dropped |
| Busy nodes choose different targets, or skip one that has just received a group | 52-56; 5.6 s | 58-59; 5.4-5.6 s | Dropped |

Without any shedding of neighbors the delay was 13-14 s, so most handoffs are useful, and stricter rules cost delay.

## Fix

The kept rules apply only while the other nodes have a mean load of 0.45. A slow node of a small cell has dozens of groups and idle peers, and must not take a minute to shed them.

| 90 seeds each: mean, worst | Handoffs | Of one group | Longest delay, s |
|---|---|---|---|
| Speeds of 0.45-1, before | 107, 189 | 5.1, 7 | 5.2, 9.8 |
| After | 60, 92 | 3.4, 5 | 5.9, 17 |
| Speeds of 0.6-1 and 18% more demand, before | 99, 195 | 5.1, 7 | 4.5, 9.5 |
| After | 44, 67 | 3.0, 4 | 4.6, 11 |
| Speeds that last 10 s, with noise, before | 116, 215 | 5.2, 7 | 5.6, 21 |
| After | 59, 107 | 3.2, 4 | 5.5, 22 |

**Cost.** A tenant that is not among the two busiest waits longer for relief. The model's delay is the same in two cases and longer in one. It has no log nodes, so it cannot show what fewer fetches gain.

**Test.** `survivors_near_capacity_do_not_pass_groups_in_circles`.
