# `accept-state` continued from a shorter log, and later commits disappeared

**Found by** an independent tester (a model) of replication.

**Symptom.** One snapshot was 2 s later than the others, and its node answered 20 ms late. 10 to 21 of its 21 groups continued from the shorter log. Once that node served fetches, up to 6 databases lacked all rows that had been acknowledged since.

**Cause.** An accepted recovery ended with its first two replies. The replica with the longer log then kept its committed records, skipped the new ones with the same LSNs, and served its own pages.

**Fix.** Two independent rules; [forked-replicas.md](forked-replicas.md) has the options.
- A directory that changes its incarnation gets the file `identity.accepting`. Until its replicas have recovered, each waits for all members in the new incarnation, or for a read quorum of voters.
- A replica whose commits the adopted history excludes stops, and discards them.

**Cost.** The acceptance waits for its slowest node. If one fails, the command must be run again.

**Test.** `accepted_recovery_waits_for_the_longest_log`, `late_replica_discards_its_fork_and_lost_database_ids_are_not_reused`.
