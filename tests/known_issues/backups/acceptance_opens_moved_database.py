"""If another cell is down during `accept-state`, both copies of a database that had moved take writes.

With --control, that cell keeps running.
"""

from harness import IS_CONTROL, Region, execute_statements, run_query, run_test, wait_until
from snapshots import create_snapshots, restore_snapshots, start_nodes, stop_nodes

CREDIT = "UPDATE account SET balance = balance + 10 RETURNING balance"


def test_acceptance():
    with Region({"group_count": 2}, cell_count=2) as region:
        old_url = create_snapshots(region)
        new_url = region.require_command("db", "move", "--cell", "cell2", "shop")
        execute_statements(new_url, "UPDATE account SET balance = 3")
        stop_nodes(region, "^cell1-")
        restore_snapshots(region)
        start_nodes(region, ".")
        wait_until(lambda: "rolled back" in run_query(old_url, "TABLE account"), 30, "a refusal")
        if not IS_CONTROL:
            region.kill_cell("cell2")
        region.run_command("accept-state", "--cell", "cell1")
        start_nodes(region, ".")
        wait_until(lambda: run_query(new_url, "TABLE account") == [(3,)], 30, "cell2")
        wait_until(lambda: "each hold" in region.run_command("db", "list").stderr, 30, "both maps")
        region.run_command("accept-state", "--cell", "cell1")
        result = run_query(old_url, CREDIT)
        print(f"expected an error or [(13,)] for a credit through the old URL, got {result}")
        return result != [(11,)]


run_test(test_acceptance)
