# On a full disk, a drain ended the holders of locks

**Found by** an independent tester (a model) of archives and moves.

**Symptom.** On log disks without a free block, a drain or a move ended sessions with advisory locks instead of migrating them.

**Cause.** The marker of a migration had the budget of commits that free pages, which excludes the emergency space. By reading, a disk that filled between a marker and its removal also kept the database closed, even for reads.

**Fix.** Markers may take 64 KiB of the emergency space per group and epoch, and their removal is never refused.

**Rejected.** Postponing the handoff helps only until the drain is forced, 24 s later.

**Limit.** That is about 200 databases with such sessions in one group. The sessions of further ones end.

**Tests.** `disks_without_reserve_accept_a_bounded_size_of_migration_markers`, and `full_disk_ends_migrating_sessions.py`.
