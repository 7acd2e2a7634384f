# Three lasting faults looked healthy, and stopped writes

**Found by** the independent tester of failover (a model).

| Fault | How it showed | Cause | Fix |
|---|---|---|---|
| One cut link between an owner and a page replica | The log grew until writes got 53100 | The replica learns of commits only from the owner, but second copies and replacements followed the log nodes' heartbeats | A member that the owner cannot reach counts as down for its group |
| A compute node that loses packets over 1,500 bytes | It kept its groups and committed nothing for 60 s | Every signal of health was a small packet | The first heartbeat of each connection, and one every 2 s, is padded to 9,000 bytes. TCP holds the later ones behind it |
| A log node that crashes 0.4 s after each start, and a zone loss | No takeover in 45 s | It reported that it votes, but promises nothing in its first 420 ms. Each report reset the timer of the repair | The node counts its short runs on its disk, and calls itself unhealthy after three |

**Rejected.** Letting the timer of a repair decay would also have added up unrelated short demands. Reporting no vote during the first 420 ms covers only one length of the cycle. Padding only the probes of the log channel misses the gateways' links, on which the large requests were lost first.

**Cost.** 4.5 kB/s per heartbeat connection and direction.

**Tests.** In `partial_failures.rs`: `log_stays_bounded_while_the_owner_cannot_reach_a_page_replica`, `page_replica_that_the_owner_cannot_reach_is_replaced_after_the_replace_delay` and `log_node_in_a_crash_loop_does_not_block_takeovers`. In `celldb-transport`: `fills_a_packet_with_the_first_heartbeat_of_each_connection`.
