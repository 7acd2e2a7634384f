# Freeing a dropped partition blocked all DDL

**Found by** an independent tester (a model).

**Symptom.** After the drop of a partition of 3 GB, other DDL waited until its pages were free, and got 55P03 after 60 s.

**Cause.** One background transaction freed the whole table. It reads each leaf and overflow page, and holds the maintenance lock.

**Fix.** It works in steps of 2,048 pages, and commits after a step if a session waits for it. A step empties subtrees from the left, so what remains is a tree that any release can drop. Without a waiter it stays one transaction, because each commit of DDL makes running statements check their catalog.

Giving up and starting again would never finish beside frequent temporary tables. Deleting rows would rewrite each leaf many times.

**Limit.** A step ends only between leaves, so one with eight values of 64 MiB takes longer.

**Test.** `ddl_waits_for_one_step_of_freeing_a_dropped_partition`.
