# A frozen gateway of a former cell kept row locks in the new one

**Found by** an independent tester (a model). A writer with the new URL still waited after 40 s.

**Cause.** The receiving gateway relied on TCP keepalive, which the kernel of a frozen process answers.

**Fix.** From format version 8 on, a forwarding gateway has one more stream to each receiver, with a heartbeat from its event loop every 250 ms. After 2 s without one, the receiver closes those of its sessions that have a transaction, a request, a session lock or a replication stream. Others stay, as they do when a gateway of the cell itself pauses. The writer now commits after 2.0 s. The receiver echoes each heartbeat, so that the sender replaces a stream that a partition has left in TCP's backoff.

**Rejected.** Heartbeats inside each session's stream need a framing of all relayed bytes, and a write per idle session. Probes of the sender's `/health` need its address and a route back, which the new cell does not have to have.

**Cost.** Four bytes a second each way per pair of gateways. A gateway of an earlier release sends no heartbeats, and keeps the old behaviour.

**Tests.** `releases_locks_of_frozen_forwarding_gateway_and_keeps_its_idle_session` in `crates/celldb/tests/operations/moves.rs`, and `tests/known_issues/records/frozen_old_gateway_keeps_row_locks.py`.
