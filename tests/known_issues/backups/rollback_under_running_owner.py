"""After `accept-state`, a cell whose log disks were rolled back under running compute nodes serves.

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
        result = run_query(url, "UPDATE account SET balance = balance + 10 RETURNING balance")
        if result == [(11,)]:
            stop_nodes(region, "^cell1-")
            region.start_cell("cell1")
            result = run_query(url, "TABLE account")
        print(f"expected the snapshots' balance plus 10, also after a restart, got {result}")
        return result == [(11,)]


run_test(test_rollback)
