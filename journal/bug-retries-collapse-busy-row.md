# Retries of 40001 collapsed the payments to one busy account

**Found by** an independent tester (a model).

**Symptom.** An interactive transaction at the default level inserts a payment with a serial id, and then credits a busy account and reads its balance. With 96 clients it failed over 50 times per commit, and some clients never committed. The tester measured 120 commits/s, against 600 with 4 clients and 770 on `e20f9aff`.

**Cause.** The id freezes the snapshot, so each commit on the account fails every transaction that has inserted its payment by then. They all retry at once. The server's own retry takes the row's lock first, but a client's retry was a new transaction that knew nothing of the last one.

**Fix.** Such transactions [reserve the row](row-reservations.md) before the snapshot freezes. The isolation rules are unchanged.

**Cost.** The row's other writers wait from the insert on, and not only from the update.

**Test.** `crates/session/tests/simulated_cell/reservations.rs`, whose first ten tests all failed without the predictor, and `retries_collapse_hot_account.py`.
