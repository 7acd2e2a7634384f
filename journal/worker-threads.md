# Long computations on worker threads

## Problem

[Counting steps](statement-limits.md) made the slow functions that we knew of yield. It missed the next ones. The sort inside a percentile over 2 million rows stopped the event loop for long enough to cause a takeover and a quarantine. One `jsonb ?&` on 500,000 elements ignored `statement_timeout` for minutes. A search of the regular expression library cannot count steps at all.

## Options

Only the last was built. The others were rejected on their design.

| Option | Why not |
|---|---|
| More calls of `count_steps` | Nothing enforces them, and libraries have none |
| Yield in the allocator | Sorts, hashes and searches do not allocate. Callers may hold a borrow of shared state |
| Yield in a timer signal, as Go does | It needs no estimate, but the interrupted code may be inside the allocator or hold a lock. Rust cannot unwind from there, so it gives no cancellation |
| Move a running coroutine to another thread | Its stack holds `Rc` values and addresses of thread-local variables |
| Run each statement on a thread | Plans, catalogs and pages would have to be `Send`, and each payment would pay two wake-ups |
| Run calls in child processes | They can be killed, but every argument and aggregate state must be serialized |
| Run pure work on a thread when its inputs are large | Chosen |

## Design

The decision is made where all work passes: `Function::call`, `cast_value`, the codecs, the collations, the lexer and `AggregateState`. The estimate assumes the worst of an unknown function: linear in each argument, and quadratic in each pair. A new function is therefore covered without any code. A new aggregate must state the size of its state, or it does not compile.

- **A call owns copies of its inputs,** so a cancelled statement leaves without it. Codecs are linear and only borrow, which saves a copy. Neither needs `unsafe`: the coroutine suspends inside `thread::scope`.
- **There is no pool.** Abandoned jobs would fill a shared one. Each job starts a thread, and each database has four permits.
- **On a worker, `count_steps` unwinds** once the job is abandoned, which also stops code that cannot return an error.
- **A time slice of zero or infinity turns workers off,** so that simulations stay deterministic.

The size of the inputs does not predict `repeat`, `lpad`, a power of a `numeric` or a regular expression with counted repetitions. These pass their own estimate to the same mechanism, so a new function of this kind can still be missed. The generated test passes large integers to every function for that reason.

## What the generated test found

It runs about 2,600 statements. These failed after the mechanism was in place:

| Case | Finding | Change |
|---|---|---|
| `jsonb - text[]` | Quadratic, and ran on after the cancellation | A hash set, as for `?&` |
| `text[]` to `regproc[]`, 100,000 elements | 1.9 s without a yield, because it needs the catalog | It counts steps |
| One string literal of 8 MB | 77 ms in the lexer, which counted one step per token | Lexing is offloaded. That left 16 to 36 ms, so a large constant now reaches SQLite as a parameter |
| `INSERT` of a `jsonb` value with 100,000 members | 17 ms, with `Clone` and `Drop` on the event loop | A document is shared, and its last owner frees it on another thread |
| 1,500 aggregates in one query | 71 to 132 ms. SQLite compares all pairs without allocating | It [compiles on a worker](#compiling-on-a-worker) |
| Aggregates of strings of 2 MB | 10 to 21 ms in SQLite's copies. A yield before each allocation left as much. Touching the block's pages with yields between them left up to 17 ms, in unmapping | The allocator touches the pages, and frees blocks of 1 MiB on another thread |
| A result array of 100,000 elements | 11 ms to hash the row for replays | The hash is offloaded |
| `RETURNING` a large `jsonb` value | 21 ms. Buffered rows were encoded outside `run_preemptible` | They are sent inside it |

The times are CPU time of the event loop in an unoptimized build. For a while the test allowed 25 ms instead of 10, and had 300 aggregates. That was a mistake: it hid the last two findings. Matching the timestamps of `perf` samples with those of long polls found their causes.

Before the mechanism, 166 of the 487 statements that run an aggregate or a window function over many rows failed the test.

## Compiling on a worker

The first idea for many aggregates was a cheaper comparison. These are CPU times of `sqlite3_prepare` for 1,500 calls:

| Form of a call | Time |
|---|---|
| Unchanged | 134 ms |
| A distinct integer in `FILTER` | 81 ms |
| A distinct integer as the first argument | 50 ms |
| That, and 26 different function names | 31 ms |
| A scalar function, which is not compared | 12 ms |

None suffices, so SQLite compiles on a worker once the text has 64 KiB, or less with many aggregates. The pages belong to the event loop. A running query of `sqlite_schema` therefore loads the schema and holds a read transaction, so that the compiler reads no page. A cancellation waits for the compiler's next allocation.

## Sorted aggregates

Off the event loop, three percentiles over 2 million rows still exceeded a timeout of 15 s. Page faults led the profile, followed by cloning values and the sort. Each row was an allocation with the fraction, the value and the value again as its key. Now rows lie in chunks, `WITHIN GROUP` stores one value, and the sort compares abbreviated keys of 16 bytes. These were not measured separately.

| Time as a multiple of PostgreSQL 15's | Before, release build | After, unoptimized build |
|---|---|---|
| Three percentiles | Over 7.3 (timeout) | 4.1 |
| `mode` | 2.4 | 0.9 |
| Ordered `string_agg` | 3.5 | 1.1 |

Each is one run on a loaded machine. PostgreSQL sorts once for all three percentiles, and we sort three times.

## Cost for small calls

Instructions under `valgrind --tool=cachegrind`, as the difference between two run lengths of the `sale` benchmark (4 tenants) and the `statements` benchmark (20,000 rows). They include the [charges to shared limits](shared-limits.md).

| | Before | First version | Final |
|---|---|---|---|
| One payment and four look-ups | 342,300 | 349,400 | 344,800 |
| A row of `sum(amount)` | 853 | 910 | 885 |
| A row of a grouped sum with three operators | 3,353 | 3,730 | 3,355 |

The first version estimated the cost of every call, about 95 instructions, and checked every argument and result for freeing on another thread. Now a function whose parameters have a fixed size skips the estimate, others first test whether all arguments are small, and only `jsonb` documents and row buffers are freed elsewhere. Most of what a payment still pays is the charge for its open transaction.
