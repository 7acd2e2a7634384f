# A gateway in a lossy zone ended its sessions

**Found** when a change of the page store shifted the simulator's random schedule: `direct_clients_keep_their_sessions_while_a_lossy_zone_loses_its_groups` failed at seed 1, with 12% packet loss. Within 47 s, 5 of 20 seeds ended a session with `08007`, so the test had passed by chance.

**Cause.** TCP holds up a link for 1.4 s after three losses of one packet, and for 3 s after four. A gateway gave a group up after as little as 1.5 failure timeouts without coverage, so such a delay counted as being cut off.

**Fix.** A gateway that knows its zone to be gray waits for 16 failure timeouts. If no other zone is in contact it waits for 5, which keeps the bound of 2 s for a zone that is cut off. None of the 20 seeds then ended a session. A limit of 5 in all cases was tried first, and still ended sessions at seeds 1, 2 and 9.

**Cost.** A direct client of a gray zone whose gateway has really lost its owner, but not the other gateways, leaves after 16 failure timeouts. Proxied clients leave a gray zone earlier anyway.

**Tests.** The scenario above, unchanged, and `gateway_in_gray_zone_waits_for_retransmissions` in `crates/gateway/src/multiplexer/reachability.rs`.
