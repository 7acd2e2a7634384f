# An excluded zone made the current log nodes exit

**Found by** an independent tester (a model) of replication.

**Symptom.** With five log nodes per zone, the zone that `accept-state` had excluded started first and was admitted. All ten current nodes then refused their own directories.

**Cause.** Admission and the detection of a rebuild compared counts with 4 and 5, which one large zone reaches.

**Fix.** The nodes of an incarnation count only if they are more than one zone plus one node. No excluded set is, and every write quorum is.

**Rejected.** Comparing with `last_change.previous` covers only the latest acceptance, and only nodes that took part in it.

**Test.** `excluded_zone_neither_outvotes_cell_nor_is_admitted`, `one_zone_and_one_node_of_another_incarnation_are_no_rebuild`.
