# Two busy tenants stayed on one owner

**Found by** an independent tester (a model).

**Symptom.** A zone loss gave two tenants one owner. Each then needed 75% of a node, and payments took 6-16 s after 40 s while another node idled.

**Cause.** A node shed only groups below half of its lead over the target, and a saturated node's load was capped at 1. No group with half of a node could ever move.

**Fix.** A queue adds to the load, and a group moves whenever the target stays below its old owner. If it fits nowhere, it displaces lighter groups. If it cannot move, the other one does ([design](placement-by-demand.md)). The longest payment is now 0.8 s.

**Tests.** `moving_hot_spot_loses_its_neighbors_and_stays` and `busy_tenant_leaves_heavy_neighbor_that_cannot_move` in `crates/placement/tests/balance_full_cell.rs`, and `tests/known_issues/saturation/zone_loss_merges_busy_tenants.py`.
