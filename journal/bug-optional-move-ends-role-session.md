# Leaving a slow gateway ended the session of a role

**Found by** the author of [that move](bug-proxy-keeps-slow-gateway.md), by reading the code.

**Symptom.** After a role's password has changed or expired, its sessions go on, as in PostgreSQL. If the proxy then left a slow gateway, or rebalanced an idle session, the next request ended the connection.

**Cause.** A move is a resumption. The new gateway accepts it by its ticket, and the owner checks the role only with the next request.

**First fix.** The proxy moved no session of a role away from a working gateway. It tells a role by the user name in the startup packet.

| Rejected | Reason |
|---|---|
| Keep the old connection until a probe has passed the owner's check | The owner closes the earlier attachment before that check, which is the fence against a frozen gateway. The check also repeats after every later takeover |
| The new gateway looks the password up first | It can change between the move and the next request |

Its cost was a regression: a role's open sessions stayed on a slow gateway, and did not return to a recovered zone.

**Fix.** Such a session moves by a [transfer](session-transfers.md). Its attachment stays open, so `pg_stat_activity` lists it throughout, and it needs no second check. The proxy first sends a probe through the old gateway, because a session that was idle since a takeover has no attachment.

Once an owner has answered a resumed session, its gateway replaces the password's number in the session's state with a reserved one. Later owners then skip the check, as for any session that a gateway reports. The number comes from the ticket, so a proxy cannot supply it. A startup setting was rejected for this, because an earlier gateway passes a client's on.

**Not covered.** A takeover between the two probes, and a gateway in a lossy zone, lead to a plain resumption with its check.

**Tests.** `session_of_a_role_leaves_a_slow_gateway_by_a_transfer` in `celldb-proxy`, and `a_transferred_role_outlives_its_password_until_it_resumes` in `celldb-session`.
