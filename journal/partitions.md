# Partitioned tables

## The problem

A ledger is kept in monthly partitions so that an old month goes without a `DELETE`. Job queues such as pg-boss create a partition for each queue, with indexes that only that partition has. Neither schema could be imported.

## Where partitions enter a plan

| Option | For | Against | Built |
|---|---|---|---|
| Expand the parent to a union in the logical plan, as PostgreSQL does | Each partition gets its own best plan | Planning repeats for each partition, and every rule has to look through the union. Literals become parameters here, so a cached plan cannot drop partitions anyway | No |
| One virtual table, which only the executor expands | The planner does not change | Cannot use an index that only one partition has | No |
| Plan the parent once, and copy the scan to each leaf | One search for a plan. Joins, ordering and limits work unchanged | All leaves share one access path | Yes |

The statistics come from at most 12 leaves. A leaf with an index of its own is planned separately. Pruning happens when the scan opens, with the conditions that the planner matches against the partition key as it does against an index. So one mechanism serves constants, parameters, subqueries and the outer rows of a join.

A write needs to know the leaf of each row that it has read. The number of the leaf is in the top 15 bits of the row id, so no operator carries an extra column. That limits a table to 32,767 leaves. The copied scans also require that all leaves order their columns alike.

## DDL

PostgreSQL recurses in each form of `ALTER TABLE`. Here the statement runs on the parent, which is an empty ordinary table, and the difference between the catalogs before and after it is applied to the partitions. That covers new kinds of indexes, constraints and triggers without new code. It was not enough for defaults, type changes and `DROP NOT NULL`, whose effect on a partition does not show in the parent's definition. Those actions run again on each partition.

## Dropping a partition

Freeing a tree reads its pages, and the first version did that while it held the lock on the parent, which stops all writers.

| Option | Against | Built |
|---|---|---|
| Free the pages in the `DROP` | Writers wait for a time that grows with the partition | For up to 10,000 rows |
| Leave the trees, and search for those that no table owns | An error in the search frees live data | No |
| Move the table to a hidden schema | Every catalog view and export has to omit it | No |
| List the trees in the catalog, and free them in a background transaction | The space returns later, so a `DROP` does not help on a full disk | Yes |

## Errors that tests found

- A `DELETE` on a leaf deadlocked with its `DETACH`, because the foreign key check locked the parent after the leaf. It now locks the referenced ancestor first.
- A row that moved to another partition skipped the `UPDATE` policy.
- Compiling a write searched all partitions for foreign keys once for each leaf. With 2,000 partitions, the first `UPDATE` of a key took 1,190 ms in a development build. The catalog now indexes foreign keys by their referenced table, and it takes 97 ms.

## Checks

All comparisons are with PostgreSQL 15.

| Check | Result |
|---|---|
| 6,000 generated statements on the tables of 40 seeds | Equal answers |
| 9 clients for 40 s at both isolation levels, with row movement, cascading foreign keys, 148 attaches, detaches and drops, and a `SIGKILL` of the owner | 8,433 commits, no violated invariant, and no acknowledged row lost |
| pg-boss 10.4.2, unchanged | Four concurrent workers fetched 200 jobs without a duplicate |
| `db restore`, `db import`, `db export` to both servers, and `pg_dump` in both directions | Equal definitions and rows. Loading an export completes an invalid `ON ONLY` index |
| A live import while rows moved between partitions, and `db move` | Equal counts and sums in each partition |

## Times

These are single runs of a development build, as a region of 34 processes, against PostgreSQL 15 on the same machine. Its 32 cores had a load average of 100 to 250, so the times are rough. A release build has not been measured.

`scripts/measure_partition_drop.py` inserts into a sibling every 20 ms, until 10 s after the `DROP`:

| Rows | `DROP`, ms | Slowest insert, ms | PostgreSQL's `DROP`, ms | PostgreSQL's slowest insert, ms |
|---|---|---|---|---|
| 20,000 | 2.7 | 38 | 7.6 | 25 |
| 600,000 | 3.7 | 32 | 63 | 20 |

Medians of `scripts/queries/partitions.sql`. The ledger has 960,000 rows in 24 partitions, and the small table 2,000 rows in 200:

| Query | celldb, ms | PostgreSQL, ms |
|---|---|---|
| `by_key` | 2.3 | 0.54 |
| `without_partition_key` | 4.2 | 1.4 |
| `latest_of_account`, a busy and a quiet account | 6.7 and 5.0 | 0.47 and 0.87 |
| `month_of_account` | 4.1 | 0.67 |
| `insert` | 3.6 | 0.23 |
| `move` | 2.8 | 0.40 |
| `one_month` | 21 | 7.1 |
| `all_months` | 195 | 104 |
| `small_by_key` | 1.9 | 0.26 |
| `small_claim` | 2.8 | 0.60 |
| `small_all_partitions` | 7.4 | 2.5 |

With 2,000 partitions, the first run of a statement on one row took 54 to 126 ms, and its second run 3 to 7 ms. PostgreSQL needed at most 9 ms for the first, because it prunes before it plans.
