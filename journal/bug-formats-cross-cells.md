# `finish-upgrade` of one cell harmed another

**Found by** an independent tester (a model) of fleets.

| Symptom | Cause | Fix |
|---|---|---|
| Old URLs through an older cell stopped working | The finished cell refuses older gateways | `finish-upgrade` fails while a cell that forwards or moves a database to it runs an older gateway or compute node |
| A running move carried new formats into an older cell | Only the start of a move compared the versions | The owner compares them again before `MovedTo`, and aborts the move |
| A role's password reached an older cell through an old URL | The forwarding gateway decided by its own cell's version | The serving gateway decides |

**Rejected.** Refusing `finish-upgrade` while the cell forwards to an unfinished one would deadlock two cells that forward to each other.

**Test.** `finish_upgrade_breaks_old_urls.py` and `new_format_reaches_old_cell.py` in `tests/known_issues/fleet`.
