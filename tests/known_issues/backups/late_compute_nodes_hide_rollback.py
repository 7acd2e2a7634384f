"""A cell on rolled-back log disks serves and is healthy if its compute nodes start 15 s late.

The cell has no archive, and the log nodes' machines have rebooted, so the compute nodes' counters are
the only evidence. With --control, all nodes start together.
"""

import time

from harness import IS_CONTROL, Region, run_test
from snapshots import check_rollback, create_snapshots, restore_snapshots, start_nodes, stop_nodes

COMPUTE_DELAY_SECONDS = 0 if IS_CONTROL else 15


def test_rollback():
    with Region({"group_count": 2}) as region:
        url = create_snapshots(region)
        stop_nodes(region, ".")
        restore_snapshots(region)
        start_nodes(region, "-log-")
        time.sleep(COMPUTE_DELAY_SECONDS)
        start_nodes(region, ".")
        return check_rollback(region, url)


run_test(test_rollback)
