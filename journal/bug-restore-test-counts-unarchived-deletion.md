# A test destroyed its cell before a deletion was archived

**Found by** CI: `restores_to_time_after_deletion_and_after_loss_of_cell` counted two archived databases instead of one.

**Cause.** The test waited until the list of archived names had only the surviving database. That also holds just before
the archive learns of a short-lived copy. The last head was from 67 ms before that copy's deletion.

**Fix.** The test also waits until the archive is current. Its assertions are unchanged. The race was not reproduced.

**A second race.** The test later failed when it restored the deleted database from the lost cell: "the archive may lack commits". An owner may commit for a moment after a deletion, so a restore needs the owner's record of it, or an archive that continues for the restore tolerance. The test destroyed the cell before either was certain. It now waits for that tolerance too.

`needs_flag_for_deleted_database_of_lost_cell_unless_owner_has_logged_deletion` covers a loss within the tolerance. It freezes the compute nodes, so that the archive's time stops. A database whose owner had logged the deletion is restored whole without a flag, and one that was deleted later needs `--allow-stale`.
