# The executor

## Problem

SQLite evaluated expressions in another order than PostgreSQL, and could not suspend a query without a stack. The replacement must pull one row at a time, share plans between threads, and never hold the event loop or the memory of a node.

## Design

**One register file per execution.** Each column of a plan is a slot. An operator returns a row by leaving it in its slots.

| Option | Verdict |
|---|---|
| Operators return tuples, and expressions use positions | Not built. Each join copies its row, and correlation needs parameter nodes |
| Batches of columns | Not built. Side effects would leave PostgreSQL's order. It remains possible for subtrees without side effects |
| Slots in a register file | Chosen. A join copies nothing, and a correlated subquery reads the outer slot |

The price is one rule: an operator that overwrites the slots of an unfinished input restores them before it fetches again, because a nested loop below it does not rewrite its outer row. Incremental sorts, windows, merge joins and row locks need it.

**Nodes and operators.** A node is immutable and holds the compiled programs. An operator borrows its node, so starting one changes no reference count. A portal owns both in a `self_cell`.

**Programs** are flat lists of steps with forward jumps. A condition is a jump, so a filter stores no boolean. Integer and short `numeric` arithmetic is inline, and an overflow falls back to the library function, which has the error. A call that reads no slot runs once per execution, when it is first reached. `IN` lists and `= ANY` arrays that are the same for all rows are sorted once.

**One spool for all spilling.** `RowSpool` keeps its first rows in memory and the rest in blocks of a temporary file, and can be read by index. Sort runs, hash partitions, windows, common tables and work tables all use it. Hash aggregation, `DISTINCT` and set operations keep the keys that fit, and defer the rows of other keys to later passes. A hash join partitions both inputs.

**Windows** read a partition only as far as a function needs, so a `LIMIT` ends the scan.

## Measurements

`cargo bench -p celldb-sql-executor --bench operators` has 500,000 payments in B-trees in memory. Times are the least of five, in ms, without link-time optimization. PostgreSQL 18 ran the same file at the same time, with one process, no JIT and `work_mem = 32MB`. The machine was heavily overloaded, so only a factor of two or more means anything.

| Statement | 48-byte values | 32-byte values | PostgreSQL |
|---|---|---|---|
| Filtered scan | 65 | 53 | 36 |
| Arithmetic | 50 | 57 | 97 |
| 1,044 groups by `date_trunc` | 260 | 207 | 168 |
| 75,000 groups | 228 | 171 | 328 |
| `count(DISTINCT)` | 50 | 83 | 89 |
| Hash join | 382 | 351 | 326 |
| Sort | 336 | 305 | 293 |
| Top 3 of an input in reverse order | 90 | 94 | 39 |
| Running sum | 523 | 647 | 578 |
| Correlated look-up | 362 | 522 | 854 |
| SQL function per row | 120 | 149 | 60 |
| PL/pgSQL loop of a million | 156 | 175 | 41 |
| 50,000 updates with a trigger | 140 | 199 | 269 |

The smaller value comes from packing the `i128` of a `numeric` to an alignment of 8. These runs show no gain in time. It stays because a third more rows fit in memory.

Earlier runs of the same benchmark, each on the loaded machine:

| Change | Before | After |
|---|---|---|
| A call reuses the frame, statements and registers of the previous one: PL/pgSQL loop | 467 | 211 |
| Variables are swapped into the registers, not copied: loop over 5,000 array elements | 224 | 1.6 |
| A SQL function that is one expression skips the interpreter | 346 | 120 |
| A hash table removes duplicates before the sort of `count(DISTINCT)` | 217 | 50 |
| Inline `numeric` arithmetic, integer casts and decoding, measured only together | 165 | 50 |

## What failed

- A fixed limit of 32 MiB per operator. A reader thread has 32 MiB for all its databases, so a sort would have failed instead of spilling. An operator now also spills at a third of what its database has left.
- One step of work per row. A `CASE` of 5,000 branches then held the thread for 171 ms, and 1,500 aggregates for 71 ms. Long programs, wide rows and long values now count by their size. A large hash table grows on a worker; at three million keys, growing took 22 ms.
- Finding the end of the frame before `first_value`. That read the whole partition, and ran the side effects of later rows early.
- Keeping every compiled statement of a `DO` block. With 50,000 statements, the block held the thread for 16 ms.
- Timing on the transaction crate's own memory store, whose 1.5 µs per row hid everything else.

## Operators that cannot postpone a row

`IN (query)`, `UNION` in a recursive query and a correlated look-up must answer each row at once, so later passes do not help them. They failed with 53200 where SQLite had spilled.

| Option | Verdict |
|---|---|
| Plan a rescan or a join for large inputs | Not built. It trusts an estimate, and the rescan is quadratic |
| A B-tree or an open hash table in a file | Not built. Each insert is a random write, and the files are append-only |
| Rows in a `RowSpool`, and their hashes in memory | Not built. Memory still grows with the rows, and a hit decodes a block of 16 KiB |
| Appended rows, and sorted runs of (hash, offset) that grow fourfold | Chosen. A look-up reads 2 KiB of each run, and memory is 16 bytes per 128 rows |

A hash aggregate defers new groups, but `string_agg` over 400 resident groups still grew without a bound. Serializing each kind of state would need code in every aggregate. The remaining rows of resident groups now go to a stable sort by group, so only one state grows at a time.

A merge of at most 64 runs doubled the disk space of a small sort in a test of the limit on temporary files. Its width now follows the available memory.

## Calls of PL/pgSQL

A profile showed three costs per expression or call: moving the prepared statement out of its slot and back, creating the state of a whole execution, and resolving each declared type by name. A scalar result also went through a list of rows. They were removed, and measured only together. These are the least of five runs, in ms of CPU time, on an overloaded machine and with only the executor fully optimized.

| Statement | Before | After | PostgreSQL 18, one run |
|---|---|---|---|
| Loop of two million | 251 | 182 | 77 |
| 300,000 calls with two variables | 348 | 197 | 112 |
| 50,000 calls with a look-up | 115 | 93 | 115 |
| Trigger of 50,000 updates, less the updates | 56 | 54 | 46 |

## Limits

SQL functions are not inlined into their callers. The rows of a set-returning function of the user's stay in memory.
