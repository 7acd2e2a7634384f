# Leaving a slow gateway ended the session of a role

**Found by** the author of [that move](bug-proxy-keeps-slow-gateway.md), by reading the code.

**Symptom.** After a role's password has changed or expired, its sessions go on, as in PostgreSQL. If the proxy then left a slow gateway, or rebalanced an idle session, the next request ended the connection.

**Cause.** A move is a resumption. The new gateway accepts it by its ticket, and the owner checks the role only with the next request.

**Fix.** The proxy moves no session of a role away from a working gateway. It tells a role by the user name in the startup packet.

| Rejected | Reason |
|---|---|
| Keep the old connection until a probe has passed the owner's check | The owner closes the earlier attachment before that check, which is the fence against a frozen gateway. The check also repeats after every later takeover |
| The new gateway looks the password up first | It can change between the move and the next request |

**Cost.** A role's open sessions stay on a slow gateway, and do not return to a recovered zone. New connections choose the best gateway. To move them safely, the old gateway would have to vouch that the session is still open, which needs a new message.

**Test.** `only_the_session_of_a_role_keeps_a_slow_gateway` in `celldb-proxy`.
