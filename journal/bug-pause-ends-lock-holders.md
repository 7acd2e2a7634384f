# A pause of all compute nodes ended the holders of locks

**Found by** an independent tester (a model) of client histories.

**Symptom.** After a pause of 8 s, the same owner served the database, but an idle holder of an advisory lock had got 08006.

**Cause.** A gateway ends such a session when the owner has been silent for `failure_timeout_ms`, because the owner releases the locks after the same silence. It cannot tell a paused owner from one that is cut off and serves other clients.

**Fix.** Its peers can. While every other gateway reports that it hears no compute node either, no client gets a lock, so the session stays for up to 30 s. It ends 0.2 s after any other compute node is heard, and at once if a peer hears the owner or the owner has closed the link.

**Limit.** If a gateway is down too, nobody vouches for its clients, and the holders end as before. If all gateways were cut off from running compute nodes, another session can get the lock up to a heartbeat before its holder learns of the loss.

**Test.** `a_holder_of_advisory_locks_waits_for_its_owner_while_no_gateway_hears_a_compute_node`.
