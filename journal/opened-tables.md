# DDL opens a table before it reads or changes it

**Problem.** DDL inferred what it had done from the difference of two catalogs, at its end. Independent testers (models) found eight bugs of that shape. The difference is empty for `TRUNCATE` and for a rewrite to the same type, and by then the rows have been read, errors have shown them, and users' functions have run.

**Decision.** `scan_table` and `change_schema` are the only ways to a table's trees, and both open the table (`ddl/opened_tables.rs`).

| Step | Checks |
|---|---|
| Any use | The role owns the table or an ancestor, and the statement has its lock. A cascade must opt out with `open_dependent_table` |
| A scan | From then on, the statement's functions cannot write the table's hierarchy |
| A change of indexes | No running statement uses the table |
| A change of columns | Also no pending trigger. Open locking queries fail at their next fetch |
| A change of row ids | Also no pending check |
| Filling a tree | Functions cannot use the hierarchy at all |

A refusal inside a function also fails the DDL, because `WHEN OTHERS` would otherwise turn it into a stored null. The difference of the catalogs remains as a second check.

**Options for a function that reads the table of its rewrite.**

| Option | Outcome |
|---|---|
| Always 0A000 | Simplest, but it refuses a migration that the previous engine ran correctly |
| Run functions on the catalog and the snapshot from before the statement | A volatile function would miss its own writes to other tables, and a check on the whole row would get a row of the wrong shape |
| Build the new tree under another id | Trees are named by the table's id, so it needs a format change |
| Compute the new values first | Chosen. It costs a second scan and a spool of the changed columns, only if a user's function is called |

PostgreSQL 15 was no reference for partitioned tables. Its function saw the partitions that were already rewritten as empty in one case, and got XX000 in another. Here it sees all old rows, as without partitions.

`REFRESH` has the refusal only. A second table for the new rows would double the writes of every view that calls a function.

**A wrong guess.** Making `ADD COLUMN` visit the partitions itself lost a later `SET NOT NULL` of the same statement, which the comparison of catalogs had passed on for free. A run against PostgreSQL showed it.

**Not chosen.** A handle that `open_table` returns, in place of an id, would have changed about 40 signatures, and a caller could still open without the right purpose. Opening inside the two functions has the same default.
