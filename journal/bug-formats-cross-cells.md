# `finish-upgrade` of one cell harmed another

**Found by** an independent tester (a model) of fleets.

| Symptom | Cause | Fix |
|---|---|---|
| Old URLs through an older cell stopped working | The finished cell refuses older gateways | `finish-upgrade` fails while a cell that forwards or moves a database to it runs an older gateway or compute node |
| A running move carried new formats into an older cell | Only the start of a move compared the versions | The owner compares them again before `MovedTo`, and aborts the move |
| A role's password reached an older cell through an old URL | The forwarding gateway decided by its own cell's version | The serving gateway decides |

**Rejected.** Refusing `finish-upgrade` while the cell forwards to an unfinished one would deadlock two cells that forward to each other.

**Test.** `finish_upgrade_breaks_old_urls.py` and `new_format_reaches_old_cell.py` in `tests/known_issues/fleet`.

## Old URLs in any order of upgrades

An independent tester (a model) broke old URLs in three more ways, while `status --wait` passed: control shortened a forward to a finished cell, a half-upgraded cell moved a database to one, and the source's upgrade was undone.

The check in `finish-upgrade` held only at that moment. More checks would have covered two of the cases, but nothing can refuse an undo. The refusal itself was wrong: the active version keeps out nodes that could not read what the cell stores, and a forwarding gateway reads none of it. So the `Forward` channel now accepts every version of the release, and `finish-upgrade` no longer asks other cells' gateways. For that, an acceptor reads the dialer's preamble before it sends its own.

Compute nodes do read the destination's map, and any of them may have to finish a move. `db move` now requires the destination's active version of them.

**Tests.** `active_version_applies_to_every_channel_but_forwarded_sessions` in `celldb-transport`, and `tests/known_issues/fleet/finish_upgrade_breaks_old_urls.py`, in which the command now succeeds.
