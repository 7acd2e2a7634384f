# Daily workloads beside PostgreSQL

## Problem

The sale had been tuned, and nothing else had been timed. `scripts/compare_workloads.py` runs what a
payments team does daily on both systems, on 300,000 payments, and requires equal answers. The aim is at
most twice PostgreSQL's time.

Its first run (one repeat) had equal answers everywhere. The worst ratios of wall time were uncached reads (21), pgbench's
select-only (14 and 7), a join without an index (10), `GROUP BY` (5) and a three-table join (5).

All figures here come from a shared 32-core virtual machine with a load average of 40 to 450, which has no
instruction counters. Wall times varied by up to 10 times between runs, and CPU times by up to 2 times.

## Changes

CPU seconds of the owner's thread for five queries, in three runs each, unless a row says otherwise.

| Change | Query | Before | After |
|---|---|---|---|
| Match a date field's name directly | Daily totals, sorted | 2.10, 2.18, 2.60 | 1.23, 1.39, 1.87 |
| Hash aggregation | Daily totals | 1.23, 1.39, 1.87 | 0.65, 0.70, 0.81 |
| Hash aggregation | Three-table join | 1.83, 1.84, 2.61 | 1.02, 1.06, 1.40 |
| Temporary files in memory | `LEFT JOIN` without an index | 3.38, 5.43, 6.98 | 2.39, 2.99, 3.06 |
| A temporary index for `FULL JOIN` | 300,000 by 100,000 rows | Quadratic, not run | 2.9 s of wall time, one run |
| `min` and `max` as one subquery each | Both, of an indexed column | 0.12, 0.13, 0.14 | Under 0.01 |
| Fetch a scan's next window in the background | Uncached scan, wall time minus CPU time | 0.38, 0.45, 0.47 | 0.16, 0.19, 0.46 |
| XXH3 for result rows, and reuse of strings (not timed separately) | One `COPY TO` | 0.36, 0.42, 0.44 | 0.28, 0.30, 0.31 |
| Add to a `numeric` sum in place | Totals | 0.43, 0.49, 0.51 | 0.38, 0.48, 0.55 |
| Copy `COPY` fields in runs | One load | 1.34, 1.69, 2.15 | 1.25, 1.63, 2.17 |

The last two gains are within the noise. In the profile, the code that they replace had about 15% and 3%.

### Hash aggregation without statistics

SQLite sorts all input rows, even for 49 groups. A hash table needs a plan for when it does not fit.

- **Spill partitions to disk**, as PostgreSQL does. Not built: the SQL layer has no files.
- **Partial aggregation in front of SQLite's sort.** Not built: every aggregate would need a stored state.
- **Start with the hash table, and start again with the sort if it exceeds 8 MiB.** Chosen. No row has left
  by then. Keys with many values usually reach the limit early; at worst the input is read twice.

A second start is invisible only in the outermost query and without volatile functions, so all others sort.

## Wrong guesses

- **The sort is what makes `GROUP BY` slow.** The largest entry of the profile, about 40%, was `date_trunc`
  searching a list of names for `'day'`, once for each row.
- **One plan execution for each row makes `COPY` slow.** The profile is flat. Its largest entry, about 20%,
  is the kernel zeroing fresh memory for the transaction's pages. No batch interface was built.
- **A second `pgbench -i` is much slower than the first.** In a release build it took 3.1 s after 3.3 s, at
  scale 10. The earlier observation came from a development build with a frozen owner.

## Ten times the data

CPU seconds of the owner's thread, one run each. The rows marked * are from before the changes.

| Workload | Small | Ten times as large |
|---|---|---|
| `COPY` in, 60,000 payments | 0.37 | 3.79 |
| Index builds | 0.12 | 1.21 |
| `GROUP BY` | 0.17 | 1.56 |
| Three-table join | 0.23 | 2.25 |
| `FULL JOIN` without an index | 0.32 | 6.62 |
| `pgbench -i`, scale 1 | 0.40 | 2.76 |
| Peak memory of the owner after these, MiB | 128 | 462 |
| Totals, 90,000 payments * | 0.14 | 2.49 |
| Bulk `UPDATE` * | 0.12 | 1.83 |
| Queue, 3,000 waiting jobs * | 0.58 | 0.71 |
| Migration, 30 tables * | 0.10 | 2.59 |

Two grow clearly faster than the job. The join's temporary B-tree outgrows SQLite's cache of 2 MB, after
which most probes copy a page. Each schema statement reloads the catalog, and SQLite parses its whole schema
again. The totals and the update grew 18 and 15 times, probably because the small table fits in the CPU cache.

## Result

`scripts/compare_workloads.py --repeats 1`, 8 server cores, PostgreSQL 18, load average 55 to 95. PostgreSQL may
use parallel workers, and a database in celldb has one thread. The CPU column of celldb includes the
heartbeats of the whole cell.

| Seconds | PostgreSQL | celldb | Ratio | PostgreSQL CPU | celldb CPU |
|---|---|---|---|---|---|
| COPY in | 0.95 | 2.30 | 2.41 | 1.70 | 5.20 |
| index builds | 0.77 | 0.73 | 0.95 | 1.28 | 1.47 |
| COPY out | 0.38 | 0.41 | 1.07 | 0.30 | 0.80 |
| connect | 1.31 | 0.62 | 0.48 | 1.33 | 0.62 |
| unprepared | 1.23 | 1.71 | 1.39 | 0.75 | 2.27 |
| range scans | 0.29 | 0.56 | 1.90 | 0.23 | 0.89 |
| aggregate | 0.20 | 0.35 | 1.72 | 0.53 | 0.61 |
| GROUP BY | 0.80 | 0.81 | 1.01 | 0.80 | 1.30 |
| join | 0.61 | 1.10 | 1.81 | 1.73 | 1.80 |
| join, no index | 0.84 | 2.91 | 3.48 | 0.84 | 4.31 |
| top 100 | 0.18 | 0.19 | 1.07 | 0.44 | 0.39 |
| min and max | 0.28 | 0.75 | 2.66 | 0.11 | 0.90 |
| bulk UPDATE | 2.68 | 0.66 | 0.24 | 4.61 | 1.53 |
| large rows | 0.60 | 0.52 | 0.86 | 0.61 | 1.14 |
| queue | 1.38 | 1.09 | 0.79 | 1.22 | 2.07 |
| pgbench -i | 0.74 | 1.57 | 2.13 | 1.41 | 3.88 |
| select-only, 1 | 1.49 | 5.65 | 3.81 | 0.68 | 8.16 |
| select-only, 16 | 1.40 | 5.77 | 4.11 | 4.23 | 8.86 |
| tpcb-like, 1 | 2.46 | 4.96 | 2.01 | 2.18 | 6.54 |
| tpcb-like, 16 | 2.03 | 4.54 | 2.24 | 6.55 | 7.55 |
| migration | 0.46 | 0.66 | 1.45 | 0.63 | 1.18 |
| uncached reads | 0.69 | 2.53 | 3.68 | 0.29 | 3.32 |
| uncached scan | 0.46 | 0.66 | 1.42 | 1.29 | 1.05 |

## Still over twice PostgreSQL's time

- **Small reads** (select-only, `min` and `max`, uncached reads). A reply passes a gateway and waits for a
  quorum round, which proves that the owner is current; PostgreSQL's primary answers at once. An uncached page
  is one more round trip, where PostgreSQL reads the kernel's cache. Sixteen clients also share one thread.
- **A join without an index.** Probes of the temporary B-tree take over half of the time. It has since become [a hash join](query-plans.md).
- **Loads.** Pages reach the log only at `COMMIT`, while PostgreSQL streams its log during the load.
- **tpcb-like** was at 0.9 and 1.1 in the first run, and at 2.0 and 2.2 in this one. It was not profiled.
