# A slow node kept its busiest tenant

**Found by** the runs on [ten cells](time-breakdown.md), and reproduced by an independent tester (a model).

**Symptom.** An owner at 15% speed kept its only active group beside two idle nodes. Payments took 20 s after 35 s, and the delay kept growing.

**Cause.** A node never gave its heaviest group away, and load reports had no speed. An idle slow node also looked like the best successor.

**Fix.** Reports carry each node's speed. A heavy group moves to a faster node once staying has cost as much as moving ([design](placement-by-demand.md)). The longest payment is now 2 s.

**Tests.** `busy_tenant_leaves_slow_node_once` and `busy_tenant_leaves_slow_successor` in `crates/placement/tests/balance_full_cell.rs`, and `tests/known_issues/saturation/slow_node_keeps_heaviest_group.py`.
