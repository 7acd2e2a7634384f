# Reservations delayed readers, other rows and the row's own writers

**Found by** an independent tester (a model), who reviewed the new [reservations](row-reservations.md).

**Cause.** A wrong prediction changes no result, so it was treated as free. But a reservation is an exclusive lock, and nothing limited who got one, or for what share of the time.

**Fix.** A transaction reserves only a row that it is likely to lock exclusively and to commit within one lease.

| Symptom | Cause | Fix | Test in `simulated_cell/reservations.rs` |
|---|---|---|---|
| A client with a pause of 0.2 s before its update cut the row's increments from 1,370 to 38/s | It held the row all the time | If more ordinary requests than reservations wait, twice that time passes before the row's next reservation | `a_slow_payment_leaves_most_of_the_time_to_increments` |
| With 2.2 s it did the same, and still failed | An expired lease raised the score | Expiry with a failure, a rollback, and a failure later than the longest lease lower it. That lease is 1 s instead of 2 | `a_payment_that_outlasts_every_lease_reserves_nothing`, `payments_that_roll_back_stop_reserving` |
| Reads and payments of idle accounts took 0.7 to 0.8 s beside a busy one | The shape alone predicted the row | A parameter that differs from the row's usual one overrides it. A plain query reserves only in its own session's retry | `readers_and_payments_to_other_accounts_do_not_wait` |
| A role with only `SELECT` blocked increments | All roles shared the predictions | The role is part of the shape | `a_role_reserves_no_row_that_only_other_roles_have_locked` |
| A series of inserts held a row for 11 s | Each statement restarted the lease | One deadline per transaction | `further_statements_do_not_extend_a_lease` |
| `NOWAIT` and `SKIP LOCKED` waited 1 s | The reservation preceded the statement | A statement with a locking clause reserves nothing | `a_nonblocking_lock_waits_for_no_reservation` |
| Readers of one exchange rate ran one at a time, and a role without `UPDATE` stalled a row | `1f744e57` reserved rows that were only looked up | That is undone. `FOR SHARE` counts as a read too | `a_row_that_is_only_read_is_not_reserved` |

All eight tests fail without the fix. In one run each of the tester's scripts, the client with 0.2 s left 1,072 of 1,523 increments/s and committed, and the one with 2.2 s left 2,107 of 2,180. Reads and payments of idle accounts took 2 and 6 ms, and the readers of the rate made 270 of 298 payments/s. On one busy row, 96 clients kept 0.87 of the rate of 4.

**Rejected.** Refusing reservations during the cooldown would make the slow client fail meanwhile, so it waits instead. A check of the `UPDATE` privilege would exclude roles that write through a `SECURITY DEFINER` function.

**Cost.**

- A transaction that reads a busy row without locking it, or takes over 1 s to reach it, can starve again, as it did before reservations.
- One that begins with a plain read of the busy row fails once per commit.
- The plan does not record a lock's wait policy, so a plain `FOR UPDATE` that also obtains an id or a time reserves no second row either.

`scripts/measure_retries.py` gave these commits/s in three alternating runs on 8 cores of an overloaded machine. Only the earlier build had link-time optimization, so the table overstates the cost by an unknown amount.

| Form | Before | After | Attempts before | After |
|---|---|---|---|---|
| `one_row` | 608-878 | 518-739 | 1.07 | 1.08 |
| `read_first` | 462-619 | 326-366 | 1.05 | 2.03 |
| `for_update` | 511-893 | 438-646 | 1.04 | 1.05 |
| `beside_increments` | 802-1,312 | 894-1,112 | 1.11 | 1.12 |
| `beside_locks` | 460-796 | 342-643 | 1.04 | 1.04 |
| `zipf` | 1,666-2,520 | 1,321-2,071 | 1.01 | 1.02 |
| `zipf_two_rows` | 1,413-1,614 | 873-1,215 | 1.03 | 1.11 |
| `zipf_two_times` | 1,011-1,422 | 845-1,234 | 1.20 | 1.21 |
| `zipf_hidden_row` | 2,019-2,871 | 1,314-1,881 | 1.24 | 1.24 |

The cooldown in the first row [was later replaced](bug-slow-payments-outnumber-writers.md).
