"""If log disks are rolled back under running compute nodes, `accept-state` succeeds and no query ends.

With --control, all nodes of the cell are stopped for the rollback, as the manual asks.
"""

from harness import IS_CONTROL, Region, run_query, run_test, wait_until
from snapshots import create_snapshots, restore_snapshots, start_nodes, stop_nodes


def test_rollback():
    with Region({"group_count": 2}) as region:
        url = create_snapshots(region)
        stop_nodes(region, "^cell1-" if IS_CONTROL else "-log-")
        restore_snapshots(region)
        start_nodes(region, ".")
        wait_until(lambda: "rolled back" in run_query(url, "TABLE account"), 30, "a refusal")
        region.require_command("accept-state", "--cell", "cell1")
        region.run_command("status", "--wait", "15")
        result = run_query(url, "TABLE account")
        print(f"expected the balance 1 or 2, got {result}")
        return result in ([(1,)], [(2,)])


run_test(test_rollback)
