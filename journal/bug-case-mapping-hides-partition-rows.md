# A change of the case mapping hid a partition's rows

**Found by** an independent tester (a model).

**Symptom.** With a table partitioned by `lower(name)`, the change succeeded, and pruning then chose another partition.

**Cause.** The search for evaluated expressions omitted partition keys.

**Fix.** It includes them, and matches every kind of object without a wildcard.

**Test.** `partition_key_expression_fixes_the_case_mapping`.
