# A forked replica sent its pages to copies and repairs

**Found by** reading, and reproduced in the simulator.

**Symptom.** A replica that had stopped because of a [fork](forked-replicas.md) still answered a peer's page service. A copy asks several peers at once, so it could mix two histories under valid checksums.

**Cause.** Fetches and records were checked against the replica's state. Messages between page services are opaque to the log server, and passed.

**Fix.** The log server drops a page service's messages for a group whose replica has a fork or has not recovered, since only the recovery finds the fork. It checks when a message leaves, because a request can wait.

**Cost.** A node that has restarted is no source of pages until it has recovered.

**Former members** take no part in recoveries, so they cannot find a fork. They answer only while fewer than two members have current pages.

In that state a former member may hold the only good copy of a page, so it now [checks its history](bug-forked-former-member-sends-pages.md) first.

**Tests.** `forked_replica_sends_no_pages_before_or_after_it_finds_its_fork` and `former_member_with_a_fork_sends_no_pages_while_the_members_have_them`.
