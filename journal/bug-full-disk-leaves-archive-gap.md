# Freeing space on full disks leaves a gap in the archive

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** After `DROP TABLE` below the reserve, log nodes reported a gap in an archive that had no outage. No restore failed.

**Cause.** Below the reserve, the limit of `ArchiveBacklog` is zero, so a checkpoint removed the freeing commits before the archiver's next round.

**Fix.** A record within the node's newest 64 MiB stays for twice the tolerance of a round, whatever the limit. The archiver's confirmation still releases it at once.

**Cost.** On a full disk, those records return their space up to one round later, or 16 s later by default while the archive is down.

**Tests.** `keeps_recent_records_without_space_up_to_age_and_size` checks the rule. `dropped_tables_below_reserve_leave_no_archive_gap` in the `operations` suite runs the scenario, but also passed without the fix, because a checkpoint must fall between a drop and the next round. With an interval of 35 s it found gaps in one of two complete runs without the fix, and in none of two with it, but timed out under load.
