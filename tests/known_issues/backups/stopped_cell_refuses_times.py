"""A time at which all nodes of a busy cell were stopped cannot be restored by --time.

With --control, only the compute nodes are stopped.
"""

import time
from datetime import UTC, datetime

from harness import IS_CONTROL, Region, execute_statements, run_test


def test_stopped_cell():
    with Region({"group_count": 2, "archive_interval_ms": 2000}) as region:
        url = region.create_database("shop")
        execute_statements(url, "CREATE TABLE payments (id integer)")
        region.wait_until_archived()
        execute_statements(url, "INSERT INTO payments VALUES (1)")
        names = region.list_nodes("cell1-compute-" if IS_CONTROL else "cell1-")
        for name in names:
            region.kill_node(name)
        time.sleep(8)
        restore_time = datetime.now(UTC).isoformat()
        time.sleep(2)
        for name in names:
            region.start_node(name)
        region.require_command("status", "--wait", "60")
        region.wait_until_archived()
        query = "SELECT id FROM payments"
        rows, message = region.restore_and_query("shop", query, "--time", restore_time)
        print(f"db restore shop: {message}")
        print(f"expected [(1,)], got {rows or 'a refusal'}")
        return rows == [(1,)]


run_test(test_stopped_cell)
