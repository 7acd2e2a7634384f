# Running the suites with partitioned and wide tables

**Problem.** Independent testers (models) found about fifteen bugs in which a feature forgot partitions, and two in which it forgot the columns beyond the 127th. Each suite tested those layouts only where its author had thought of them.

**Decision.** `LayoutRewriter` changes each `CREATE TABLE` of an existing test, and the answers must stay.

| Layout | Form |
|---|---|
| `SingleLeaf` | Partitioned at two levels, with all rows in one leaf, so that their order stays |
| `SeveralLeaves` | Four leaves over an integer key, so that rows move and leaves are pruned |
| `Partition` | The table itself is the leaf of two added parents. This admits any unique key |
| `Wide` | 130 null columns come first, and each `INSERT` gets a column list |

The conformance files and the recorded constraints and triggers run in all four, with 240 to 290 tables each, in about 10 s together. The scripted interleavings and the random concurrent transactions run partitioned too, and the latter also wide.

**Tables that cannot have a layout.** A list of them by hand would have had hundreds of entries, and would have gone stale. Instead, a statement that meets a restriction, such as a unique key without the partition key, excludes its tables, and the file runs again. Other differences need a line with a reason in `layout_exceptions.txt`. A minimum number of tables keeps the test from becoming empty.

**Results.** After the fixes of this release, the SQL suites showed no wrong answer in any layout. The differences were names of leaves, the triggers of a moved row, syntax that addresses columns by position, and a self-referencing cascade whose simple forms have the same outcome in PostgreSQL. With wide tables and the former set of 128 columns, 4 of 15 random histories had a needless 40001.

**Not in CI.** With `SeveralLeaves`, 34 of 251 tests of the engine failed or timed out on a loaded machine. Most of them assert that an update is an increment, that a whole table is pinned or that an index is built concurrently, none of which holds for partitions. The timeouts were not diagnosed one by one. `CELLDB_TABLE_LAYOUT` repeats that run.

**Rejected.** Dropped columns as invisible padding: a dropped column has no index here, so the table stays narrow.
