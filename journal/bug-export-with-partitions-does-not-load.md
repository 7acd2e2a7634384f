# Exports with replaced views or partitions did not load

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The export exited with 0, and the load failed on the refresh of a materialized view, or on `ATTACH PARTITION`.

**Cause.** Refreshes ran in the order of OIDs. A partition's violated check was `NOT VALID` while its parent's was not. An invalid index of a partitioned table preceded the attachments, which built it.

**Fix.** Refreshes follow the dependencies, also through functions, and an unpopulated input is filled and emptied again. A parent's check takes the outcome of its partitions'. Invalid indexes follow the attachments.

**Test.** The cases `order_of_refreshes`, `partition_fails_check` and `invalid_indexes` of `tests/migration/check_export.py`.
