# Slow payments with reservations stopped a row's other writers

**Found by** an independent tester (a model), after [the first fixes](bug-reservations-delay-other-transactions.md) of [reservations](row-reservations.md).

**Symptom.** Sixteen payments with a pause of 0.2 s cut the increments of their account from 406 to 3 a second. An update of a payer's row got 55P03 after 2 s, although no payment needs that row for over 0.2 s. A request behind an idle holder also waited twice its `lock_timeout` if a reservation was queued before it.

**Cause.** The cooldown began only if ordinary waiters were the majority, and applied only to reservations that had not queued yet. A transaction kept its other locks while it waited up to 10 s for a reservation, and the requests for those locks knew nothing of it.

**Fix.** Three rules replace the majority.

| Rule | Place |
|---|---|
| Reservations block a row's waiting ordinary requests for at most a third of the time. Past that, the queue sets all of them aside, in their order | `record_writer_delay`, `LockQueue::suspend_reservations` |
| A transaction that blocks an ordinary request goes ahead of the other reservations, and waits at most 0.5 s from when it notices (LOCK-5) | `wait_for_reservation` |
| A timeout begins again once if a reservation may have delayed the request, directly or through its blockers, and those delays then end | `locks/timeout.rs` |

The first 3 ms of each reservation are free. Fast payments hold their row about that long at `READ COMMITTED` too, so they keep the plain order of the queue.

| Option, rejected by reasoning | Why |
|---|---|
| End the wait as soon as anybody waits for the transaction | The payments of a busy payer always have a waiter, so none would reserve the merchant, and all would fail |
| Ordinary requests always pass queued reservations | Each reservation would wait for a whole round of slow `FOR UPDATE` transactions, and the queue would pass 10 s |
| A cooldown after each reservation, without credit for earlier time | The same with one slow locker between any two reservations |
| Let each granted reservation check the cooldown, and queue again | Each hold would wake all waiters, and lose their order |

**Result.** One run each of `slow_payments_outnumber_writers.py`, on 8 cores of a busy machine. The second column is the tester's, except in the last row.

| Payments, pause, incrementers | Increments/s alone and beside them, before | After | Payments/s after | Longest update of a payer |
|---|---|---|---|---|
| 16, 0.2 s, 4 | 406, 3.3 | 456, 302 | 1.8 | 1.0 s |
| 2, 0.2 s, 1 | 120, 4.9 | 116, 83 | 1.6 | 1.0 s |
| 8, 0.02 s, 4 | 514, 26 | 466, 289 | 18 | 0.3 s |
| 16, 0.005 s, 4 | 539, 39 | 480, 102 | 117 | 0.2 s |

In the last case, payments at `READ COMMITTED` leave 145 increments a second.

**Cost.** Slow payments beside a stream of other writers get a third of their former rate. One that blocks a request for 0.5 s continues unprotected, and usually gets 40001. Fast payments are unchanged. `scripts/measure_retries.py` gave these commits/s in three alternating runs, both without link-time optimization:

| | `one_row` | `beside_increments` | `beside_locks` | `zipf` | `zipf_two_rows` |
|---|---|---|---|---|---|
| Before | 447-493 | 583-743 | 424-517 | 1,482-1,535 | 787-861 |
| After | 460-478 | 697-792 | 475-519 | 1,422-1,665 | 828-961 |

A first comparison with a build that had that optimization showed a loss of a fifth in most forms.

A statement can still take three times `lock_timeout`: once for its reservation, and twice for a lock whose queue moves. As in PostgreSQL, the setting limits each wait.

**Tests.** In `simulated_cell/reservations.rs`: `any_number_of_slow_payments_leaves_most_of_the_time_to_increments`, `a_wait_for_a_reservation_fails_no_request_for_another_lock` and `a_queued_reservation_does_not_extend_the_timeout_for_an_idle_holder`.
