# Freeing space on full disks leaves a gap in the archive

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** After `DROP TABLE` below the reserve, log nodes reported a gap in an archive that had no outage. No restore failed.

**Probable cause.** Below the reserve, `ArchiveBacklog` keeps no record for the archive, so a checkpoint removes the freeing commits before the archiver's next round.

**Not fixed, and not attempted.** Keeping them delays the truncation that returns space to a full disk, so it needs a bound of its own.

**Test.** `full_disk_leaves_archive_gap.py` is expected to fail.
