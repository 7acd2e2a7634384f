# Repeated outages kept running nodes out of the cell map

**Found by** the independent tester of histories (a model).

**How it showed.** A zone and one more log node failed for 4 s, seven or eight times in a minute. All nodes then ran for 20 s, but the map kept seven or eight members. The loss of another zone and one node stopped all databases.

**Cause.** The pause before a node is added again doubled with each addition, up to 128 s. It is meant for a node that looks healthy and cannot recover, but also counted the additions that succeeded.

**Fix.** A node's back-off ends when it votes in the map. A node that votes and then fails again and again is removed and added each time, but only while the map has no voter to spare.

**Test.** `map_membership::map_regains_its_members_as_quickly_after_many_outages`, which failed at the eighth outage.
