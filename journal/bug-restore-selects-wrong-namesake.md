# A name restored another tenant's database, or none

**Found by** the independent tester of backups (a model).

**Symptoms.**

1. `shop` was deleted in one cell and created in another, whose archive was behind. A restore by time returned the first tenant's rows with status 0. So did any restore if the successor was deleted again before a round saw it.
2. After 256 further expired deletions in its group, a name resolved to a database of an adopted history.
3. A database that was moved and deleted counted as newer than its successor, which was missing from `db list --archived`.
4. A database that had just moved to a cell that was then lost was in no listing.

**Cause.** The absence of a database from the archives was taken as proof that it had not existed, and the time at which an archiver noticed a database as that of its creation.

**Fix.**

- The cell map counts the databases that have left each group, and keeps the last 32 names. A round records those that it never saw. If the count shows that a name is lost, the head records the time before which an unknown database may have existed.
- A tombstone for which the head has no room becomes an empty object with the name in its key.
- A restore of a database that had ended by its target needs proof that there is no successor: in the heads, in control's copy of each map, or from a current archive of a cell that does not answer.
- A database counts as ended unless a round or one of its commits shows it shortly before the target, because a deletion reaches the log only when the group has an owner.
- Namesakes are ordered by identifier within a history, by the record of a move, and otherwise by a time at which each is known to have existed.
- A head records where a database has moved. It is listed in that cell, and is restored as of the move if that cell has neither it nor an archive of it.

**Rejected.** Requiring only that every archive is current misses a successor that lives for less than a round. Treating every unseen identifier as a possible namesake would let any short-lived database block the restores of all deleted ones. Treating a dropped tombstone as an unknown name was tried, and made `db list --archived` fail for good beside an adopted history.

**Cost.** Up to 32 names per group in the map, and one small object for good per expired database beyond the head's 256. A restore of a deleted database fails in more cases, which `docs/backup.md` lists; each error names a time that works.

**Tests.** `restore::names` and `restore::random_times`, in `crates/celldb/tests/operations`.
