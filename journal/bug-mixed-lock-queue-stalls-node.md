# A lock queue with three modes stopped other tenants

**Found by** an independent tester (a model).

**Symptom.** Behind one holder of a row waited 1,900 updates, one `FOR UPDATE` and 1,900 foreign key checks. After the holder's commit, the node's other databases paused for 12 to 16 s.

**Cause.** Each release tested each waiter against all earlier ones. No operation on the lock table yields, so a quadratic one stops the thread.

**Fix.** The pass that grants waiters keeps the modes that it has seen, in the order of their first requests, which decides each waiter in constant time. It also compacts the queue once, and not for each grant. In one run of the tester's script, the queue then drained in 1.6 s, and the neighbours' longest pause was 0.6 s on an overloaded machine.

Reading the other operations for the same mistake gave three more:

| Operation | Was | Now |
|---|---|---|
| Granting many shared table locks at once | A pass over the queue for each | Only for an owner with two requests in it |
| The deadlock search through many requests that wait only behind an earlier one | A pass for each request | One for all equal requests |
| The search for a reservation in a deadlock among many upgrades | Cubic in the holders | Linear |

**Tests.** `locks/complexity_tests.rs` counts the visited holders and waiters at two sizes, for every order of three modes on a row, a table and an advisory key, for both searches, and beside a million other locks. `random_requests_exclude_each_other_and_make_progress` now compares the pass with the plain definition, also on tables.

**Limit.** A release is linear, so draining a queue is quadratic in total, over many time slices.
