# Finding work that does not yield, or that grows too fast

**Problem.** Code yields only where it counts steps. Five statements within the limits had each quarantined a database, and the existing test covered only large values.

**The test.** `growth.rs` runs shapes of transactions and schemas at sizes n and 4n, with a time slice of zero. The number of slices then counts steps, and the allocations in one slice show uncounted work. Both counts are independent of the machine's load. On the earlier code, 28 of its lines fail.

| Option | Result |
|---|---|
| CPU time of each slice | Finds everything, but is noisy, and needs sizes that take minutes |
| Steps alone | Blind to exactly the loops that forget to count |
| Steps and allocations (chosen) | Takes 5 s. Blind to a loop that neither counts nor allocates, and to freeing |

**The search.** To cover that gap once, about 45 shapes ran at or near the limits, under a profiler that sampled the longest slice. The figures are CPU times of one run on a busy machine.

| Shape | Longest slice before | Cause and fix |
|---|---|---|
| A query of 32,000 partitions | 0.7 s, and 2.1 s with `FOR UPDATE` | The compiler searched a list of schemas for each leaf. It has a hash table |
| A list partition with 40,000 values | 4.7 s | Values were inserted into a sorted list. They are sorted once |
| The end of a transaction with 800,000 locks | 0.3-0.7 s | Locks are released in batches, and rows are freed on another thread |
| System catalogs of thousands of tables | 0.1-0.3 s | The macro that builds their rows counts steps |
| Privilege tests through 900 roles | 0.18 s | A set instead of a list, and steps |
| A rollback of 2,000 savepoints that each have their own settings | 0.2 s | They are freed with steps |
| `nextval` of 20,000 sequences | 0.17 s | A binary search of the undo log |
| Rows with 250 indexes, or 250,000 terms | 0.05-0.08 s | Steps for each index and term |
| 100,000 row comparisons | 0.08 s | Copying an expression counts steps |

| Shape that yielded, but was quadratic | Before | Fix |
|---|---|---|
| A write to 32,000 partitions | 9-24 s | Each row summed the memory of all tables. Beyond 64 tables, a report waits for 128 bytes of growth per table |
| Adding one partition to 4,000 | 12 ms on average | Every partition inherited from its parent again. Only changed ones do, which halves it |
| Dropping 1,500 of 3,000 temporary tables at a commit | 16 s | Each statement checked the dependencies of all temporary objects. It checks the changed ones, which leaves 3 s |
| Validating 3,000 searches of a GIN index against 3,000 inserts | 8 s | Changed rows are hashed by their terms |
| `a := a \|\| i`, `array_length` and `cardinality` in a loop of 10,000 | 2-3 s each | No copy of the array |
| `= ANY (ARRAY(subquery))` with 8,000 rows and values | 2.3 s | The array is sorted once |

**Releasing locks with yields.** After the append, or before a rollback, a lock that is held longer only delays its waiters. The oldest locks, such as the database's, are released last. Two cases do not yield: a commit with notifications, which must be sent before those of a later commit, and a transaction with a draft. Yielding in `Drop` was rejected, because its callers may hold shared borrows. Releasing in a background task was rejected, because the session's next transaction has the same lock owner.

**Still quadratic, with yields.** A schema change costs time in proportion to its table's definition and its number of partitions, so altering all 1,500 columns in one statement takes 3 to 30 s. `DROP ROLE` of 3,000 roles takes 1 s. A search skips the transaction's outdated entries of its key one by one, so reinserting one key 8,000 times takes 5 s. A call compares the overloads of its name in pairs.

**Cost.** 30,000 transfers of four statements took 2.61-2.87 s of the engine's CPU, against 2.69-2.84 s before, in three alternating runs. The fixes of savepoints' settings and of temporary tables were measured on a running cell, and have no test of their growth, because the audit has no session layer.
