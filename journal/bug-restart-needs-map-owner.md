# A restarted log node needed a direct link to the owner of the map

**Found by** the independent tester of failover (a model).

**How it showed.** The map's owner kept its quorum but could not reach zone c. After a restart, zone c never voted, and the loss of zone b stopped 4 of 6 databases for as long as the cut lasted.

**Cause.** A node uses no map until a quorum read has returned its version, and it sent that read only to the owner.

**Fix.** It also asks one peer that has the map to relay the read, a different one every 100 ms. The request carries the node's boot id, so the answer still dates from after the restart.

**Test.** `partial_failures::restarted_nodes_that_cannot_reach_the_owner_of_the_map_vote`.
