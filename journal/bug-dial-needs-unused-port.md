# A node could not dial while closed connections held the ephemeral ports

**Found by** CI: in `quarantines_database_that_panics`, the second owner could not record its crash within 5 s, so the
third node crashed too.

**Symptom.** The request never reached the map's owner. Every node that was dialling logged blocked event loops of
100 to 190 ms.

**Cause.** A dial bound its source address with port 0. The kernel then searches for a port that no socket has, including
those in TIME_WAIT, and fails if there is none. Concurrent tests close enough connections for that, and so can any
process on a node's host. That this caused the failure in CI is inferred from the logs, which do not count ports.

**Fix.** `IP_BIND_ADDRESS_NO_PORT` leaves the choice to `connect`, which needs only a port that is unused towards that peer.

**Wrong guesses.** Busy processes on the host had ended two minutes earlier. A stalled disk would have left the request in the log.

**Test.** `connections_to_different_peers_share_source_ports` in `celldb-transport` gets `AddrInUse` without the fix.
With 27,932 of 28,232 ports in TIME_WAIT, the quarantine test took 62 s before the fix and 3 s after it, in one run each.
