# Each index search kept a copy of an array parameter

**Found by** an independent tester of limits (a model).

**Symptom.** A serializable join of 20,000 rows with `<> ALL($1)` and 40,000 ids took the node's 2 GiB, although its database had a limit of 256 MiB.

**Cause.** A read keeps its filter for validation, and each start of the scan copied the filter's arguments. Nothing charged the copies.

**Fix.** The starts of one execution share large parameters and uncorrelated subqueries. Arguments of over 512 bytes are charged to the database for as long as a read keeps them. Beyond 32 MiB in one execution, or if the database has less than 64 MiB left, a read has no filter and covers its whole range.

The keys of reads had the same gap, for a long string parameter in an index search. They are now charged, and beyond 32 MiB the reads of a table are merged into one.

**Rejected.** Failing with 53200 at that point. A filter only avoids conflicts, so the statement can do without it.

**Cost.** Such a read can get a 40001 that its filter would have avoided.

**Test.** `shares_and_charges_the_arguments_of_read_filters` and `counts_and_limits_the_bytes_of_keys`.
