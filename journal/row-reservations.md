# Reservations of busy rows

## Problem

A transaction that freezes its snapshot and then needs a busy row [fails about once per competitor and commit](bug-retries-collapse-busy-row.md). The rule cannot change, so only one such transaction per row can be between its freeze and its commit. The server must make the others wait, before it has seen the statement that names the row.

All figures are from `scripts/measure_retries.py`: 96 closed-loop clients, runs of 3 s that include the learning, and totals checked after each. They ran on 8 cores of a virtual AMD EPYC machine whose other cores were overloaded, with 14 to 18% of the CPU time withheld in two samples. A commit took 2.3 to 3 ms there, so only ratios carry over.

## Options

One run each of a prototype, as commits/s (attempts per commit). Each option takes the row's lock before the snapshot, and they differ in how they know the row.

| | `one_row` | `new_connections` | `zipf_think_time` | `zipf_two_rows` | `zipf_hidden_row` | `zipf_hidden_retry` |
|---|---|---|---|---|---|---|
| The session's last failure | 285 (2.1) | 19 (34) | 816 (1.3) | 562 (1.6) | 1,071 (1.3) | 290 (3.0) |
| A failure of the same statement and parameters | 310 (2.1) | 20 (33) | 766 (1.3) | 540 (1.6) | 1,137 (1.3) | 238 (3.2) |
| Rows learned per statement shape and parameter | 301 (1.2) | 284 (1.1) | 815 (1.0) | 519 (1.1) | 888 (1.4) | 493 (1.7) |
| One queue per database for such shapes | 378 (1.2) | 356 (1.1) | 176 (1.1) | 404 (1.1) | 515 (1.0) | 491 (1.0) |
| The first three together, chosen | 340 (1.2) | 344 (1.1) | 806 (1.0) | 619 (1.1) | 1,024 (1.3) | 535 (1.5) |

The first two miss a retry that has a new connection and a new key. The third cannot know a row that no parameter determines, so it lets single transactions starve. One queue has the shortest tails, at 0.25 to 0.7 s, but makes all accounts as slow as one.

| Not built | Why |
|---|---|
| Delay the 40001, so that losers return one at a time | A first attempt or a plain increment still overtakes the loser, so it can starve |
| An adaptive concurrency limit per shape | The same. At the limit of one, which one busy row needs, it is the single queue |
| Let the snapshot advance while no id has been observed | Most applications use `RETURNING id`, and a stored id orders a ledger whether or not its client has seen it |

## Result

The range of three alternating runs. Attempts are per commit. "Whole run" means that one transaction lasted all 3 s.

| Form | Commits/s before | After | Attempts before | After | Longest before, ms | After |
|---|---|---|---|---|---|---|
| `one_row`: One account, prepared | 47-54 | 258-339 | 55.6-60.3 | 1.17-1.19 | whole run | 334-483 |
| `simple_protocol`: Simple protocol | 47-49 | 281-430 | 57.0-59.0 | 1.07-1.10 | whole run | 318-479 |
| `separate_read`: Increment, then `SELECT` | 31-37 | 288-426 | 55.6-57.7 | 1.07-1.10 | whole run | 313-530 |
| `read_first`: `SELECT` before the insert | 38-54 | 228-303 | 45.4-47.5 | 1.09-1.12 | whole run | 412-518 |
| `for_update`: `FOR UPDATE` after a foreign key check | 8-15 | 231-344 | 115.1-191.7 | 1.08-1.12 | whole run | 383-619 |
| `upsert`: Upsert | 41-54 | 305-399 | 55.6-57.7 | 1.07-1.09 | whole run | 289-401 |
| `new_connections`: Each retry has a new connection and key | 17-26 | 279-325 | 27.5-34.1 | 1.09-1.10 | whole run | 484-599 |
| `think_time`: 2 ms after each statement | 37-41 | 86-129 | 68.2-76.6 | 1.37-1.47 | whole run | 904-2,164 |
| `beside_increments`: A quarter only increment | 172-319 | 292-622 | 4.0 | 1.13-1.16 | whole run | 349-568 |
| `beside_locks`: A quarter lock first | 127-246 | 163-338 | 3.9-4.0 | 1.06-1.12 | whole run | 359-935 |
| `zipf`: 1,000 accounts, Zipf 1.0 | 316-568 | 497-1,218 | 5.4-5.6 | 1.02-1.03 | whole run | 562-1,086 |
| `zipf_think_time`: The same with 2 ms | 322-494 | 537-777 | 5.6-5.8 | 1.03 | whole run | 905-1,073 |
| `zipf_other_retry`: The retry draws another account | 1,159-1,616 | 973-1,223 | 1.5 | 1.02 | 351-436 | 690-1,030 |
| `zipf_two_rows`: Two accounts, both in the insert | 197-219 | 491-585 | 10.6-11.0 | 1.09-1.11 | whole run | 1,057-1,318 |
| `zipf_two_times`: `now()` in two accounts | 335-396 | 481-623 | 4.6-5.0 | 1.21-1.23 | whole run | 1,348-2,297 |
| `zipf_hidden_row`: The insert names no account | 415-533 | 840-957 | 5.0-5.5 | 1.24-1.25 | whole run | 668-771 |
| `zipf_hidden_row_new_key`: The same, with a new key per retry | 436-483 | 872-1,009 | 5.1-5.8 | 1.24-1.25 | whole run | 605-624 |
| `zipf_hidden_retry`: The same, on a new connection | 248-259 | 471-536 | 2.8-3.0 | 1.47-1.50 | whole run | 1,494-1,999 |
| `increments`: No conflict (control) | 1,823-2,319 | 1,857-2,366 | 1.0 | 1.00 | 84-102 | 83-95 |

`zipf_other_retry` is the one loss. Its clients used to abandon the payments to the busiest account, and now wait for it.

The sale has no failure that a client sees, so it starts no predictor. With 200 databases and 4,000 requests/s it took 1,054 to 1,101 µs of CPU per request before, and 1,029 to 1,078 after, together with [the change of increments](increment-tags.md).

## The limit

The new balance depends on the previous commit, so it leaves only once that is durable. One row therefore allows one commit per durable write and client round trip. With the tester's transaction and pgbench, 1, 4, 24 and 96 clients made 235, 311, 326 and 279 commits/s, and 96 clients at `READ COMMITTED` 303. In a quieter minute, with commits of 0.9 to 1.4 ms, the same five runs gave 578, 1,027, 913, 630 and 660. So 96 clients have not been seen to reach the 770/s of `e20f9aff`, which was not run on that machine. They make 0.6 to 1.0 times the rate of 4 clients, and the cause of that gap was not isolated. [The batching policy](batching-policy.md) counts 32 requests in flight as a backlog, even if they only wait for a lock.

| The tester's script, commits/s, alternately | 4 clients | 96 clients |
|---|---|---|
| `3c2a4991` | 328, 384, 411 | 68, 93, 88 |
| `1f744e57` | 453, 402, 463 | 376, 337, 384 |

A transaction with longer pauses after its freeze is limited by those instead.

## What failed

- **Reserving rows in the order of their ids.** A transaction held a quiet row while it waited for the busiest, and the longest took 1.7 to 2.3 s. With the longest queue first, and priority in the others, it took 1.0 to 1.2 s.
- **Failing early,** if the row had already changed. It gained nothing beyond the noise, because the row usually changes just after the request. Such a request now moves to the front, and fails after at most two holders. That took the longest of `zipf_two_times` from 2.7-3.5 s to 1.3-1.7 s.
- **Cancelling every reservation in a deadlock.** With `FOR UPDATE` after a foreign key check, each cancellation admitted the next transaction into the same deadlock, and one run of four made a single commit. A reservation now stays if its owner's other locks block the request anyway, and such upgrades precede all reservations.
- **Treating a wrong prediction as free.** [Six regressions followed](bug-reservations-delay-other-transactions.md). The figures above precede their fixes.

## Open

- A conflict with an insert or in a scan, as in `SELECT sum(amount)` before a posting, has no row to reserve. The features of the statement could name a queue instead.
- A retry with a new connection and new parameters, none of which determines the row, is protected only once that row dominates its shape. Its attempts have no bound.
- If a row's queue is longer than 10 s, transactions leave it unprotected and can starve.
- No deadlock includes a reservation, but an application that locks rows in both orders may deadlock more often. In `celldb verify` with 16 clients per database, 40P01 rose from 2.4-2.7% of the commits to 2.6-3.5%, while 40001 fell from 12% to 9-10%.
- A predictor's memory, about 2 MiB at most, is not charged to its database.
