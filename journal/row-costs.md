# The cost per row of large queries

## Problem

Five daily workloads took 2.05 to 2.46 times PostgreSQL's wall time, and `numeric` arithmetic about 4 times its CPU. In four of the five,
PostgreSQL uses three processes and celldb one thread, so equal CPU time is not enough.

On the shared machine, the best of 20 CPU times still varied by a third. The table therefore has instructions per row from `callgrind`, on 20,000
payments in an in-memory SQLite database, without the page cache. They do not show cache misses.

| Query | Before | Step 1 | Step 2 |
|---|---|---|---|
| A count with a filter, the floor | 539 | 539 | 539 |
| `aggregate` | 2,447 | 2,099 | 1,316 |
| `ranking` | 2,349 | 1,773 | 1,446 |
| `join` | 3,636 | 3,155 | 2,868 |
| `join, no index` | 5,612 | 4,872 | 4,623 |
| `anti-join` | 2,526 | 2,331 | 2,179 |
| `DISTINCT ON` | 7,719 | 3,166 | 2,817 |
| `DISTINCT ON` without an index | 13,187 | 2,369 | 1,852 |
| Six `numeric` operators under two sums | 14,545 | 8,135 | 7,433 |
| Five integer operators under a sum | 4,892 | 2,767 | 2,591 |
| Not tuned for: `GROUP BY` with 2,000 groups | 2,722 | 2,201 | 1,883 |
| Not tuned for: `sum` of a `CASE` | 1,647 | 1,404 | 1,359 |
| Not tuned for: a running sum | 10,140 | 9,496 | 9,400 |
| Not tuned for: `LIKE`; a sort; `IN` | 3,532; 6,827; 1,824 | 3,501; 6,636; 1,821 | 3,452; 6,585; 1,820 |

## Step 1

These were not counted separately, but each row names the queries that only it affects. Times are the best of seven, both builds running side by side.

| Change | Gain |
|---|---|
| Decode a value in place, and parse and format short numerics without allocation | `aggregate` and `ranking` above, the latter with a flatter group table. Arithmetic: 408 to 303 ms |
| Nested arithmetic as one call | Arithmetic: 376 to 214 ms with the first change. Integers: 119 to 89 ms without this change, 180 to 65 with it |
| A Bloom filter before the hash table of a join | `anti-join`: 140 to 103 ms. The probe's cache misses fell from 32% of the profile to 20% |
| `DISTINCT ON` as `GROUP BY` with a `first` aggregate | The two rows above |

A `Value` has 64 bytes. Moving one that has just been written field by field defeats store forwarding, and one such load had 27% of the samples of the decoder.

## Step 2

| Change | Instructions per row |
|---|---|
| Pass rows to the group table in an aggregate callback, not as results | `ranking` 1,773 to 1,511, `join` 3,155 to 2,942 |
| The same for several aggregates of one argument, which is decoded once | `aggregate` 2,099 to 1,403 |
| Hash a single join key inside the probe | `anti-join` 2,289 to 2,178 |
| Parse the integer part and the fraction in separate loops, and inline more | About 60 in `aggregate` and `join` |

## What failed

- **SQLite's compile options.** On a join and an anti-join in C, `-O2` saved 1.4% of the instructions. `-O3 -fno-semantic-interposition -fno-plt` without the API armor,
  `STAT4` and the shared cache saved 1.8%. That does not justify a build configuration.
- **Not prefetching whole pages.** `join` and `DISTINCT ON` got no faster.
- **A stack machine for nested calls.** Pushing each `Value` stalled as above, in 60% of its samples. A recursive evaluator writes each operand where its call reads it.
- **Skipping the UTF-8 check of a join key** saved 42 of 2,331 instructions, much less than expected.

## Ten times the data

CPU milliseconds of one thread, with PostgreSQL 18 without parallel workers, on the loaded machine. The best of two to four runs for celldb, one run for PostgreSQL.

| Query | 300,000 rows | 3 million | PostgreSQL, 3 million |
|---|---|---|---|
| `aggregate` | 45 | 540 | 625 |
| `ranking` | 46 | 611 | 1,421 |
| `join` | 132 | 3,978 | 3,191 |
| `join, no index` | 264 | 3,092 | 3,457 |
| `anti-join` | 95 | 1,778 | 2,971 |
| `DISTINCT ON` | 402 | 6,111 | 7,514 |
| Arithmetic | 176 | 1,938 | 1,159 |

`join` grows 30 times, probably because its 300,000 customers no longer fit in the CPU cache and each row searches their B-tree.

## Result

`scripts/compare_workloads.py`, medians of three alternating runs on a quiet machine. The two builds ran in separate comparisons, so PostgreSQL's times differ too.

| Workload | Seconds before | After | Ratio before | After |
|---|---|---|---|---|
| `aggregate` | 0.44 | 0.31 | 2.22 | 1.55 |
| `ranking` | 0.48 | 0.36 | 2.32 | 1.70 |
| `DISTINCT ON` | 2.44 | 1.17 | 1.90 | 0.88 |
| `anti-join` | 0.75 | 0.63 | 2.46 | 2.06 |
| `join` | 0.96 | 0.87 | 2.05 | 2.14 |
| `join, no index` | 1.49 | 1.39 | 2.06 | 2.55 |

The three joins still miss the aim, and their gains are within the spread of the runs.

## What remains

In the three joins, SQLite's interpreter and B-tree searches are about two thirds of the instructions. The next large gain is a second thread for one query, which
the engine's one thread per node rules out.
