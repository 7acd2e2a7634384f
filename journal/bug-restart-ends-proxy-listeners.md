# A planned restart ended the proxy's listeners and lock holders

**Found by** an independent tester (a model), who followed the documented restart.

**Cause.** A stopping gateway closed idle connections after 3 s, and a resumption keeps no advisory lock, channel or temporary object.

**Fix.** The gateway tells the proxy, which has the owner [transfer](session-transfers.md) the session.

**Cost.** With an earlier proxy, such a session delays the gateway's exit for 9 s instead of 3.

**Tests.** `a_transfer_keeps_locks_temporary_tables_and_cursors`, `a_transfer_keeps_every_notification_in_order` and `a_transferred_lock_follows_a_handoff_and_ends_with_a_takeover` in `celldb-session`, `lock_holder_ends_if_the_owner_does_not_confirm_its_transfer` in `celldb-proxy`, and `gateway_restart_ends_proxy_listeners.py` in `tests/known_issues`.
