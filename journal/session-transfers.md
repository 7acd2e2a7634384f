# Transferring a session between gateways

## Problem

A proxy changed gateways only by a resumption, which the owner treats like a takeover. That [ended lock holders and listeners](bug-restart-ends-proxy-listeners.md) at a planned restart, and [kept roles](bug-optional-move-ends-role-session.md) from leaving a slow gateway. In both cases the session is intact on its owner.

| Option | Result |
|---|---|
| The migration of a handoff | Not built. It closes the whole database, and does not keep cursors |
| A new attachment inherits from the old one | Not built. Locks, waiters, queued notifications and temporary objects would each need an atomic handover |
| The old gateway signs a statement that the session is open | Not built. It helps only roles, and needs a clock or a nonce |
| **The attachment changes its link** | Chosen. All state stays where it is, and the owner answers in the same step |

No message between nodes changed. The request is a Flush, which an earlier owner answers as a plain resumption. The proxy then misses the confirmation and ends a lock holder, so it transfers those only when their gateway is stopping anyway. The notice is a heartbeat on the session's connection, which earlier proxies ignore.

## Wrong guess

The first version assumed that the destination is not stopping. With 28 sessions, three rolling restarts and a move, the restart of the database's own cell failed none, but 10 failed after the move. A forwarding gateway prefers its own zone, so it offered sessions to the stopping gateway, which dropped their probes. A stopping gateway now refuses such offers and passes probes on. It also gives a role's session 2 s before it closes the connection.
