"""Log nodes that start with clocks 10 minutes ahead make those minutes unrestorable by time.

With --control, the clocks jump ahead only after the start.
"""

import tempfile
import time
from datetime import UTC, datetime

from clocks import build_library, set_offset
from harness import IS_CONTROL, Region, execute_statements, run_test


def test_clocks():
    settings = {"group_count": 2, "archive_interval_ms": 1000}
    with tempfile.TemporaryDirectory() as directory, Region(settings) as region:
        url = region.create_database("shop")
        execute_statements(url, "CREATE TABLE payments AS SELECT 1 AS id")
        region.wait_until_archived()
        region.kill_cell("cell1")
        region.environment.update(build_library(directory))
        set_offset(region, directory, 0 if IS_CONTROL else 600)
        region.start_cell("cell1")
        region.wait_until_archived()
        time.sleep(5)
        set_offset(region, directory, 600)
        time.sleep(5)
        set_offset(region, directory, 0)
        time.sleep(10)
        restore_time = datetime.now(UTC).isoformat()
        time.sleep(5)
        query = "SELECT id FROM payments"
        rows, message = region.restore_and_query("shop", query, "--time", restore_time)
        print(f"db restore shop: {message}")
        print(f"expected [(1,)], got {rows or 'a refusal'}")
        return rows == [(1,)]


run_test(test_clocks)
