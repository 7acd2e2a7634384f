# Keeping one statement from holding a node

## Problem

A compute node is one event loop, and it loses its groups if the loop does not turn for 3 s. Only
SQLite's progress handler yielded. We sent inputs near every stated limit to `celldb dev` while a
second connection ran `SELECT 1`. Several statements caused a takeover, after which the gateway sent
the same statement to the next owner, which also stalled.

The machine was heavily loaded, so the figures are the CPU time of the compute nodes during the
second connection's longest wait. Each is a single run.

| Input | Before | After |
|---|---|---|
| `INSERT ... VALUES`, 100,000 rows | 0.72 s | 0.04 to 0.14 s |
| The same, 390,000 rows | 2.85 s | 0.16 to 0.23 s |
| `IN` list of 30,000,000 entries (60 MB) | 12 s, 3.2 GB, two takeovers | 0.04 s, 54001 |
| 20,000 conditions joined by `AND` | 8 s of wall time | 1.1 s |
| 28 nested subqueries, each `SELECT x + x AS x` | Takeovers, and memory without bound | 0.75 s, 54001 |
| `LIKE`, `translate` and `btrim` with long patterns | Takeovers, or no answer in 12 s | 0.02 s, cancellable |
| `string_to_array` of 100 MB into characters | Takeovers | 54000 |

## Options

- **Lower the limits until nothing needs to yield.** Rejected: the quadratic and exponential cases
  need only a few kilobytes of text.
- **Pass an interrupt handle to every function.** Rejected: the lexer and most of 200 functions have
  no context. `count_steps` is a thread-local counter, and yields only inside `run_preemptible`.
- **Count the expansion of subqueries in the binder.** This would copy SQLite's flattening rules, and
  miss its quadratic search for equal constants. Its allocator sees both, so the allocator yields and
  enforces a budget while a statement is prepared.

The limit on a value went from 256 MiB to 64 MiB, the most that a client can send or receive. One call
on such a value still takes up to about 2 s of CPU without yielding.

## Large commits

The deltas are now computed before the LSN is known, with yields. Only the checksums and the cache
update follow without one. During a commit of 1,000 MiB, which took 9.2 s, writes to three other
databases waited at most 0.48 s, and those to six more at most 0.04 s.

We first took the 16 s wait of the second connection for a stalled event loop. It was mostly the wait
for replication, which a reader of the same database cannot avoid, and there was no takeover. Writes
to other databases of the same placement group also queue behind the commit. A lower limit would
shorten that wait, but it would also refuse index builds and restores of large tables, so it stays at
1 GiB. The owner then needs about 2.7 GB of memory, and a log node up to 2.4 GB.

## Functions on very large values

A probe called each scalar function on a value of 60 MiB, and recorded the longest time between two interrupt checks. The longest were in JSON: copying a `jsonb` tree, printing it, and skipping over `json` text. These now count steps, as the `LIKE` and `SIMILAR TO` translations do, and `||` copies its operands once instead of twice.

Counting steps in `Clone` and `Drop` would cover more, but their callers may hold a borrow of shared state, which another statement could then need. So cloning or freeing one large `jsonb`, and single passes such as `md5` or `reverse`, still do not yield.
