# Refused restores during an upgrade give misleading errors (open)

**Found by** an independent tester (a model), in two runs of two, with cells of two active versions.

| Case | Symptom | Cause |
|---|---|---|
| The only cell with the needed version is down | A restore without `--cell` fails after 15 s with "the change may still take effect", and does not name `finish-upgrade` of the running cell | `choose_cells` prefers an unresponsive cell to one whose version is too old |
| An API clone goes to a cell whose upgrade is unfinished | It gets 503 `unavailable`, which tells clients to retry, although only an operator can help | Not examined |
| The previous release's command runs `db restore --allow-stale --cell` into such a cell | It fails with a deserialization error | That command does not check the cell's version |

**State.** No fix was tried, for lack of time. Each restore fails and reports a failure. Finishing the destination's upgrade first avoids all three. `restore_waits_for_stopped_finished_cell.py` shows the first, and is expected to fail.
