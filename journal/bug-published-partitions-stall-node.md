# One insert into a published table with thousands of partitions stalled its node

**Found by** an independent tester of limits (a model).

**Symptom.** With 3,650 partitions and 8 publications, one `INSERT` quarantined its database.

**Cause.** For each leaf and each publication, the search for a member walked all objects that refer to the parent, which include all partitions. No loop over a catalog counted steps unless its author had thought of it.

**Fix.** The catalog's index has a key for a publication and its table or schema. The catalog's iterators and changes now count steps themselves, from the seventeenth object on, so each loop over a catalog yields by default while a look-up never does. The one caller that must not yield, the database's header, has its own iterator.

**What failed.** The plan cache counted a catalog's objects by iterating over them, under its mutex. That now yielded, and the next statement of the thread waited for the mutex forever. `passes_seeds_with_partitioned_tables` showed it. The other locks and shared borrows of the SQL crates and the engine were then read; none iterates over a catalog.

**Test.** The shape "partitions" of `slices_do_not_grow_and_work_grows_linearly`.
