# Reattaching sessions overflowed their link

**Found by** the independent testers of clients and of overload (models).

**Symptom.** After a takeover, 40 sessions with 4 MB of prepared statements each stalled all tenants of their link for 35 s. Separately, listeners that did not read took six to eight times their share of a gateway's memory.

**Cause.** The gateway sent every session's state in one turn, the transport reset the connection, and the retry did the same. A notification was charged for its bytes alone.

**Fix.** After 1 MiB of attachments over 4 KiB, the gateway sends a ping, and holds further ones until its pong. That needs no new message. A delivery is charged 256 more bytes.

**Not covered.** One session's state is still one message, of up to 80 MiB.

**Test.** `sessions_with_much_state_attach_in_turn_and_do_not_fill_their_link` in `crates/session/tests/simulated_cell/load_limits.rs`, and the test in `crates/gateway/src/quotas.rs`.
