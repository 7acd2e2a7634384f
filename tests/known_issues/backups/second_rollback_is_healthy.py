"""After `accept-state`, a second rollback of the log disks to the same snapshots goes unnoticed.

The cell has no archive, and the log nodes' machines have rebooted. The compute nodes keep their
directories, and control keeps running. With --control, there is only one rollback.
"""

import time

from harness import IS_CONTROL, Region, execute_statements, run_test
from snapshots import check_rollback, create_snapshots, restore_snapshots, start_nodes, stop_nodes


def roll_back_cell(region):
    stop_nodes(region, "^cell1-")
    restore_snapshots(region)
    start_nodes(region, ".")


def test_rollback():
    with Region({"group_count": 2}) as region:
        url = create_snapshots(region)
        if not IS_CONTROL:
            roll_back_cell(region)
            region.accept_state("cell1")
            execute_statements(url, "UPDATE account SET balance = 3")
            time.sleep(5)
        roll_back_cell(region)
        return check_rollback(region, url)


run_test(test_rollback)
