# Three restores failed although the archives had the state

**Found by** independent testers (models) of fleets and of the operator's tools.

| Symptom | Cause | Fix | Test in `tests/known_issues` |
|---|---|---|---|
| A database moved away and back between two rounds, its cell was lost, and no restore gave its last state | Namesakes were ordered by the last time at which each had not ended. For one that no round has seen, that is too early | A namesake that provably precedes another is not selected | `returned_database_is_not_restorable.py` |
| Times in an outage of a move's destination left the window early | They need the source's last state, which expired by the time of the move | That state stays for twice `archive_retention_ms` longer, the longest outage without a gap | `expiry_removes_origin_of_move.py`, and `keeps_last_state_of_moved_database_for_an_outage_of_its_destination` |
| A copy of a database that was under 5 s old failed | The first base appeared between the search for one and the explanation of its absence | A restore of a live database's current state then tries again | `copy_of_new_database_fails.py` |

**Rejected.** Continuing with the destination's log once the source has expired. That log proves itself whole only after a client has changed a page.

**Cost.** By default, the archive keeps one more copy of a moved database for two days, also if it has been deleted since.
