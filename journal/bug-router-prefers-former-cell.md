# A router sent a moved database's clients to its failed former cell

**Found by** an independent tester (a model). Control was down during the cutover, and the source failed before control returned.

**Cause.** Both tables had the name, and the router took the first cell of the configuration.

**Fix.** From format version 8 on, a table has the LSN offset of each database that has arrived by a move. The offset grows with each move, and the router takes the highest, as control does. It stores the offsets in a second file, so an earlier release still reads its table after an undo.

**Rejected.** The table that gained the name last is wrong for a router with an empty disk, which gets the tables in any order. The cell that answers is wrong whenever the current one is down.

**Tests.** `prefers_latest_arrival_to_outdated_tables_across_restart` in `celldb-router`, and `tests/known_issues/fleet/router_prefers_failed_former_cell.py`.
